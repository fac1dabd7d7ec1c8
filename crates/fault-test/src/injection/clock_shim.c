/* Preloaded into the nodes of a test cluster; clock_shim.rs controls it.
 *
 * FAULT_TEST_CLOCK_FILE holds two int64 numbers of milliseconds. It adds the first to CLOCK_REALTIME
 * and the second to CLOCK_MONOTONIC. Without that variable it changes nothing. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

enum { NANOSECONDS_PER_SECOND = 1000000000, NANOSECONDS_PER_MILLISECOND = 1000000, SYSTEM_CALL_ARGUMENT_COUNT = 6 };

static _Atomic int64_t *offsets_ms;
static long (*call_kernel)(long, ...);
static int (*get_real_time)(clockid_t, struct timespec *);

__attribute__((constructor)) static void initialize_clock_shim(void) {
    get_real_time = dlsym(RTLD_NEXT, "clock_gettime");
    call_kernel = dlsym(RTLD_NEXT, "syscall");
    const char *path = getenv("FAULT_TEST_CLOCK_FILE");
    if (!path) {
        return;
    }
    offsets_ms = mmap(NULL, 2 * sizeof *offsets_ms, PROT_READ, MAP_SHARED, open(path, O_RDONLY | O_CLOEXEC), 0);
    if (offsets_ms == MAP_FAILED) {
        perror("clock shim: cannot map FAULT_TEST_CLOCK_FILE");
        abort();
    }
}

static struct timespec add_milliseconds(struct timespec time, int64_t offset_ms) {
    int64_t nanoseconds = time.tv_nsec + offset_ms * NANOSECONDS_PER_MILLISECOND;
    int64_t remainder = (nanoseconds % NANOSECONDS_PER_SECOND + NANOSECONDS_PER_SECOND) % NANOSECONDS_PER_SECOND;
    return (struct timespec){time.tv_sec + (nanoseconds - remainder) / NANOSECONDS_PER_SECOND, remainder};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    /* Another library's constructor may run first. */
    if (!get_real_time) {
        initialize_clock_shim();
    }
    if (!offsets_ms || (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC)) {
        return get_real_time(clock, time);
    }
    /* A pause between the two reads would combine a time before it with the offset after it. */
    int64_t offset_ms;
    int result;
    do {
        offset_ms = offsets_ms[clock == CLOCK_MONOTONIC];
        result = get_real_time(clock, time);
    } while (offset_ms != offsets_ms[clock == CLOCK_MONOTONIC]);
    *time = add_milliseconds(*time, offset_ms);
    return result;
}

/* Converts the absolute timeout of a futex wait back to the kernel's monotonic clock. */
long syscall(long number, ...) {
    if (!call_kernel) {
        initialize_clock_shim();
    }
    long values[SYSTEM_CALL_ARGUMENT_COUNT];
    va_list arguments;
    va_start(arguments, number);
    for (int index = 0; index < SYSTEM_CALL_ARGUMENT_COUNT; index++) {
        values[index] = va_arg(arguments, long);
    }
    va_end(arguments);
    struct timespec timeout;
    if (offsets_ms && number == SYS_futex && (int)(values[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && values[3]) {
        timeout = add_milliseconds(*(struct timespec *)values[3], -offsets_ms[1]);
        values[3] = (long)&timeout;
    }
    return call_kernel(number, values[0], values[1], values[2], values[3], values[4], values[5]);
}
