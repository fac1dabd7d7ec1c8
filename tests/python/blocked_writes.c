// Blocks a process's writes and syncs while the file BLOCKED_WRITES_RULE_FILE exists.
//
// That file has a substring of the paths to block, and optionally a second line that the written data
// must contain. The first blocked call creates the file BLOCKED_WRITES_MARKER_FILE.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static bool matches_rule(int descriptor, const void *data, size_t size) {
    char rule[PATH_MAX] = {0}, link[64], path[PATH_MAX] = {0};
    int rule_descriptor = open(getenv("BLOCKED_WRITES_RULE_FILE"), O_RDONLY | O_CLOEXEC);
    if (rule_descriptor < 0) {
        return false;
    }
    ssize_t rule_size = read(rule_descriptor, rule, sizeof rule - 1);
    close(rule_descriptor);
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (rule_size <= 0 || readlink(link, path, sizeof path - 1) < 0) {
        return false;
    }
    char *content = rule;
    const char *path_substring = strsep(&content, "\n");
    return strstr(path, path_substring) && (!content || memmem(data, size, content, strlen(content)));
}

static void wait_while_blocked(int descriptor, const void *data, size_t size) {
    int saved_errno = errno;
    while (matches_rule(descriptor, data, size)) {
        close(open(getenv("BLOCKED_WRITES_MARKER_FILE"), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
        usleep(50000);
    }
    errno = saved_errno;
}

#define CALL_NEXT(name, ...) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))(__VA_ARGS__)

int fsync(int descriptor) {
    wait_while_blocked(descriptor, "", 0);
    return CALL_NEXT(fsync, descriptor);
}

int fdatasync(int descriptor) {
    wait_while_blocked(descriptor, "", 0);
    return CALL_NEXT(fdatasync, descriptor);
}

ssize_t write(int descriptor, const void *data, size_t size) {
    wait_while_blocked(descriptor, data, size);
    return CALL_NEXT(write, descriptor, data, size);
}

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
    wait_while_blocked(descriptor, data, size);
    return CALL_NEXT(pwrite64, descriptor, data, size, offset);
}
