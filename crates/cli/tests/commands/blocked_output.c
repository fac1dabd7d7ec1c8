/* Preloaded into a command. Its first write that contains BLOCKED_TEXT creates the file
   BLOCKED_FILE, and continues when that is removed. */

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int descriptor, const void *bytes, size_t length) {
    static int has_blocked;
    const char *text = getenv("BLOCKED_TEXT"), *path = getenv("BLOCKED_FILE");
    if (descriptor == STDERR_FILENO && !has_blocked && memmem(bytes, length, text, strlen(text))) {
        has_blocked = 1;
        close(creat(path, 0600));
        while (access(path, F_OK) == 0) {
            usleep(10000);
        }
    }
    return syscall(SYS_write, descriptor, bytes, length);
}
