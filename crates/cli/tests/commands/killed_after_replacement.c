/* Preloaded into a command. Its first fsync after it has replaced the file WATCHED_FILE kills it. */

#include <signal.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static ino_t initial_inode;

static ino_t get_inode(void) {
    struct stat status;
    if (stat(getenv("WATCHED_FILE"), &status) != 0) {
        abort();
    }
    return status.st_ino;
}

__attribute__((constructor)) static void record_inode(void) { initial_inode = get_inode(); }

int fsync(int descriptor) {
    if (get_inode() != initial_inode) {
        raise(SIGKILL);
    }
    return syscall(SYS_fsync, descriptor);
}
