/* Preloaded into the nodes of a test cluster; clock_shim.rs controls it.
 *
 * It adds the int64 number of milliseconds in FAULT_TEST_CLOCK_FILE to CLOCK_REALTIME. Without that
 * variable it changes nothing. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

enum { NANOSECONDS_PER_SECOND = 1000000000, NANOSECONDS_PER_MILLISECOND = 1000000 };

static _Atomic int64_t *offset_ms;
static int (*get_real_time)(clockid_t, struct timespec *);

__attribute__((constructor)) static void initialize_clock_shim(void) {
    get_real_time = dlsym(RTLD_NEXT, "clock_gettime");
    const char *path = getenv("FAULT_TEST_CLOCK_FILE");
    if (!path) {
        return;
    }
    offset_ms = mmap(NULL, sizeof *offset_ms, PROT_READ, MAP_SHARED, open(path, O_RDONLY | O_CLOEXEC), 0);
    if (offset_ms == MAP_FAILED) {
        perror("clock shim: cannot map FAULT_TEST_CLOCK_FILE");
        abort();
    }
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    /* Another library's constructor may run first. */
    if (!get_real_time) {
        initialize_clock_shim();
    }
    int result = get_real_time(clock, time);
    if (result == 0 && clock == CLOCK_REALTIME && offset_ms) {
        int64_t unix_ns = (int64_t)time->tv_sec * NANOSECONDS_PER_SECOND + time->tv_nsec +
                          *offset_ms * NANOSECONDS_PER_MILLISECOND;
        time->tv_sec = unix_ns / NANOSECONDS_PER_SECOND;
        time->tv_nsec = unix_ns % NANOSECONDS_PER_SECOND;
    }
    return result;
}
