/* Preloaded into the nodes of a test cluster; disk_shim.rs controls it.
 *
 * It intercepts reads, writes and syncs below FAULT_TEST_DATA_DIRECTORY. It fails or delays them
 * as the file "control" in FAULT_TEST_SHIM_DIRECTORY demands. In that directory it also keeps an undo
 * log of each file's writes since its last sync, from which the test simulates a power loss. */

#define _GNU_SOURCE
#undef _FORTIFY_SOURCE /* It would define `read` and `pread64` in the headers. */
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum mode { HEALTHY, FULL, FAILING_SYNC, STALLED_SYNC, SLOW_SYNC, CRASH_AT_STEP, SLOW, HUNG, STALLED_LEAVES };
enum operation { READ, WRITE, SYNC, OPERATION_COUNT };
enum { CURRENT_OFFSET = -1 };

static struct {
    _Atomic uint8_t argument;
    _Atomic uint8_t mode;
    /* The operations of each type that were delayed or blocked. It starts at offset 4. */
    _Atomic uint32_t delayed_counts[OPERATION_COUNT];
} *control;
static const char *data_directory;
static int shim_directory;
/* Keeps each undo log in the order of its file's writes. Indexed by inode number. */
static pthread_mutex_t locks[256];

struct data_file {
    struct statx status;
    pthread_mutex_t *lock;
    bool is_wal;
    bool has_leaves;
    char descriptor_path[32];
    char undo_name[64];
};

static void require_success(bool is_success, const char *action) {
    if (!is_success) {
        fprintf(stderr, "disk shim: cannot %s: %s\n", action, strerror(errno));
        abort();
    }
}

__attribute__((constructor)) static void initialize_shim(void) {
    const char *shim_path = getenv("FAULT_TEST_SHIM_DIRECTORY");
    data_directory = getenv("FAULT_TEST_DATA_DIRECTORY");
    require_success(shim_path && data_directory, "read its environment variables");
    shim_directory = open(shim_path, O_DIRECTORY | O_CLOEXEC);
    int descriptor = openat(shim_directory, "control", O_RDWR | O_CLOEXEC);
    control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    require_success(control != MAP_FAILED, "map the control file");
}

/* Fills `file`, and returns whether `descriptor` is below the data directory. */
static bool find_data_file(int descriptor, struct data_file *file) {
    char path[PATH_MAX];
    snprintf(file->descriptor_path, sizeof file->descriptor_path, "/proc/self/fd/%d", descriptor);
    struct statx *status = &file->status;
    if (!control || statx(descriptor, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, status)) {
        return false;
    }
    bool is_file = S_ISREG(status->stx_mode) || S_ISDIR(status->stx_mode);
    ssize_t length = is_file ? readlink(file->descriptor_path, path, sizeof path - 1) : -1;
    path[length < 0 ? 0 : length] = 0;
    if (strncmp(path, data_directory, strlen(data_directory)) != 0) {
        return false;
    }
    file->is_wal = strncmp(path + strlen(data_directory), "/wal", 4) == 0;
    file->has_leaves = strstr(path + strlen(data_directory), ".leaves") != NULL;
    file->lock = &locks[status->stx_ino % (sizeof locks / sizeof *locks)];
    /* The creation time distinguishes files that reuse an inode number. */
    long long created_ns = status->stx_btime.tv_sec * 1000000000 + status->stx_btime.tv_nsec;
    snprintf(file->undo_name, sizeof file->undo_name, "undo/%llu-%lld",
             (unsigned long long)status->stx_ino, status->stx_mask & STATX_BTIME ? created_ns : 0);
    return true;
}

static bool is_blocked(enum operation operation, const struct data_file *file) {
    enum mode mode = control->mode;
    return (mode == HUNG && operation != WRITE) || (mode == STALLED_SYNC && operation == SYNC) ||
           (mode == STALLED_LEAVES && operation == READ && file->has_leaves);
}

static void delay_operation(enum operation operation, const struct data_file *file) {
    bool is_slow = control->mode == SLOW || (control->mode == SLOW_SYNC && operation == SYNC);
    if (is_slow || is_blocked(operation, file)) {
        control->delayed_counts[operation]++;
    }
    if (is_slow) {
        usleep(control->argument * 1000);
    }
    while (is_blocked(operation, file)) {
        usleep(1000);
    }
}

static ssize_t read_bytes(int descriptor, void *bytes, size_t length, off64_t offset) {
    struct data_file file;
    if (control && control->mode != HEALTHY && find_data_file(descriptor, &file)) {
        delay_operation(READ, &file);
    }
    return preadv64v2(descriptor, &(struct iovec){bytes, length}, 1, offset, 0);
}

/* Appends an `UndoRecord`: the file's size, the offset, and the bytes about to be overwritten. */
static void append_undo_record(struct data_file *file, int descriptor, off64_t offset, size_t length) {
    struct stat64 status;
    require_success(fstat64(descriptor, &status) == 0, "read a file's size");
    if (fcntl(descriptor, F_GETFL) & O_APPEND) {
        offset = status.st_size;
    } else if (offset == CURRENT_OFFSET) {
        offset = lseek64(descriptor, 0, SEEK_CUR);
    }
    size_t remaining_length = offset < status.st_size ? status.st_size - offset : 0;
    uint32_t old_length = length < remaining_length ? length : remaining_length;
    void *old_bytes = malloc(old_length);
    if (old_length > 0) {
        int reader = open(file->descriptor_path, O_RDONLY | O_CLOEXEC);
        ssize_t read_length = preadv64(reader, &(struct iovec){old_bytes, old_length}, 1, offset);
        require_success(read_length == old_length, "read old bytes");
        close(reader);
    }
    uint64_t header[] = {status.st_size, offset};
    struct iovec parts[] = {{header, 16}, {&old_length, 4}, {old_bytes, old_length}};
    int log = openat(shim_directory, file->undo_name, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    require_success(syscall(SYS_writev, log, parts, 3) == 20 + old_length, "append to an undo log");
    close(log);
    free(old_bytes);
}

static ssize_t write_parts(int descriptor, const struct iovec *parts, int part_count, off64_t offset) {
    struct data_file file;
    if (!find_data_file(descriptor, &file)) {
        return pwritev64v2(descriptor, parts, part_count, offset, 0);
    }
    if (control->mode == FULL) {
        errno = ENOSPC;
        return -1;
    }
    delay_operation(WRITE, &file);
    size_t length = 0;
    for (int index = 0; index < part_count; index++) {
        length += parts[index].iov_len;
    }
    pthread_mutex_lock(file.lock);
    append_undo_record(&file, descriptor, offset, length);
    ssize_t result = pwritev64v2(descriptor, parts, part_count, offset, 0);
    pthread_mutex_unlock(file.lock);
    return result;
}

static void discard_undo_log(struct data_file *file) {
    pthread_mutex_lock(file->lock);
    unlinkat(shim_directory, file->undo_name, 0);
    pthread_mutex_unlock(file->lock);
}

static void count_checkpoint_step(struct data_file *file) {
    if (control->mode == CRASH_AT_STEP && !file->is_wal && control->argument-- == 0) {
        raise(SIGKILL);
    }
}

static int sync_file(long system_call, int descriptor) {
    struct data_file file;
    if (!find_data_file(descriptor, &file)) {
        return syscall(system_call, descriptor);
    }
    delay_operation(SYNC, &file);
    if (control->mode == FAILING_SYNC) {
        errno = EIO;
        return -1;
    }
    count_checkpoint_step(&file);
    if (syscall(system_call, descriptor) != 0) {
        return -1;
    }
    discard_undo_log(&file);
    count_checkpoint_step(&file);
    return 0;
}

ssize_t read(int descriptor, void *bytes, size_t length) {
    return read_bytes(descriptor, bytes, length, CURRENT_OFFSET);
}

ssize_t pread64(int descriptor, void *bytes, size_t length, off64_t offset) {
    return read_bytes(descriptor, bytes, length, offset);
}

ssize_t write(int descriptor, const void *bytes, size_t length) {
    return write_parts(descriptor, &(struct iovec){(void *)bytes, length}, 1, CURRENT_OFFSET);
}

ssize_t writev(int descriptor, const struct iovec *parts, int part_count) {
    return write_parts(descriptor, parts, part_count, CURRENT_OFFSET);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    return write_parts(descriptor, &(struct iovec){(void *)bytes, length}, 1, offset);
}

/* A truncation counts as durable at once, together with the writes before it. */
int ftruncate64(int descriptor, off64_t length) {
    struct data_file file;
    if (find_data_file(descriptor, &file)) {
        discard_undo_log(&file);
    }
    return syscall(SYS_ftruncate, descriptor, length);
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
