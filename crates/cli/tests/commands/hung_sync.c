/* Preloaded into a node. Its syncs do not return while the file HUNG_SYNC_FILE exists. */

#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int run_sync(long number, int descriptor) {
    while (access(getenv("HUNG_SYNC_FILE"), F_OK) == 0) {
        usleep(10000);
    }
    return syscall(number, descriptor);
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
