// Raises SIGTERM in a process that is about to execute a program.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <unistd.h>

int execvp(const char *file, char *const arguments[]) {
    raise(SIGTERM);
    return ((__typeof__(execvp) *)dlsym(RTLD_NEXT, "execvp"))(file, arguments);
}
