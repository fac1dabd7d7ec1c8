// Makes the deletion of a process's signing.key fail, as it does on a read-only mount.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <unistd.h>

int unlink(const char *path) {
    if (strstr(path, "signing.key") && !strstr(path, "identities/")) {
        errno = EROFS;
        return -1;
    }
    return ((__typeof__(unlink) *)dlsym(RTLD_NEXT, "unlink"))(path);
}
