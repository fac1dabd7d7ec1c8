// Stops the system and monotonic clocks of a process once the file CLOCK_STOP_FILE exists.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static struct timespec last_times[CLOCK_MONOTONIC + 1];

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC) {
        return syscall(SYS_clock_gettime, clock, time);
    }
    pthread_mutex_lock(&mutex);
    if (access(getenv("CLOCK_STOP_FILE"), F_OK) != 0) {
        syscall(SYS_clock_gettime, clock, &last_times[clock]);
    }
    *time = last_times[clock];
    pthread_mutex_unlock(&mutex);
    return 0;
}
