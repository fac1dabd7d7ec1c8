/* Preloaded into any program. It holds the lock of node 1 until SIGTERM. Its main thread then exits,
 * and a sequence of short threads keeps its files open. The last one creates the file `exiting`. */

#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static time_t exit_time;

static void *run_thread(void *argument) {
    pthread_t next;
    pthread_detach(pthread_self());
    if (time(NULL) >= exit_time || pthread_create(&next, NULL, run_thread, NULL) != 0) {
        _exit(creat("exiting", 0600) < 0);
    }
    return argument;
}

__attribute__((constructor)) static void run_process(void) {
    sigset_t signals;
    int signal_number;
    pthread_t first;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    sigprocmask(SIG_BLOCK, &signals, NULL);
    if (lockf(creat("nodes/1/node-1.lock", 0600), F_LOCK, 0) != 0) _exit(1);
    sigwait(&signals, &signal_number);
    exit_time = time(NULL) + 3;
    pthread_create(&first, NULL, run_thread, NULL);
    syscall(SYS_exit, 0);
}
