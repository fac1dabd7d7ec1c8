// Delays each WAL write of a process by 1 s while the file SLOW_WAL_FILE exists. A delayed write never
// happens if the file POWERED_FILE is gone by then, as after a power loss at that file's deletion.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (access(getenv("SLOW_WAL_FILE"), F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/wal/")) {
        do {
            sleep(1);
        } while (access(getenv("POWERED_FILE"), F_OK) != 0);
    }
    return ((__typeof__(pwrite64) *)dlsym(RTLD_NEXT, "pwrite64"))(descriptor, data, size, offset);
}
