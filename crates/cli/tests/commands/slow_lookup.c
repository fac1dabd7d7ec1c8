/* Preloaded into a process, it delays every name lookup as a silent first nameserver does.
 * With LOOKUP_FAILS in the environment, every lookup fails at once instead. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <unistd.h>

enum { LOOKUP_SECONDS = 5 };

int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints,
                struct addrinfo **result) {
    if (getenv("LOOKUP_FAILS") != NULL) {
        return EAI_AGAIN;
    }
    sleep(LOOKUP_SECONDS);
    __typeof__(getaddrinfo) *original = dlsym(RTLD_NEXT, "getaddrinfo");
    return original(host, service, hints, result);
}
