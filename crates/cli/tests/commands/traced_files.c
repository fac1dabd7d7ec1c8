/* Preloaded into a command. It appends each rename, unlink and fsync to the file TRACE_FILE. */

#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

/* The nodes that the command starts are not traced. */
__attribute__((constructor)) static void remove_preload(void) { unsetenv("LD_PRELOAD"); }

static int record_call(int result, const char *name, const char *path) {
    if (result == 0) {
        int descriptor = open(getenv("TRACE_FILE"), O_WRONLY | O_APPEND | O_CREAT, 0600);
        dprintf(descriptor, "%s %s\n", name, path);
        close(descriptor);
    }
    return result;
}

int rename(const char *source, const char *destination) {
    return record_call(renameat(AT_FDCWD, source, AT_FDCWD, destination), "rename", destination);
}

int unlink(const char *path) { return record_call(unlinkat(AT_FDCWD, path, 0), "unlink", path); }

int fsync(int descriptor) {
    char link[64], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0) {
        abort();
    }
    return record_call(syscall(SYS_fsync, descriptor), "fsync", path);
}
