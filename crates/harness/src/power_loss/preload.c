/* Preloaded into a node to keep an undo log of the changes to its data directory.
 *
 * Every call passes through unchanged. Before a change, the library appends a record with what
 * is needed to revert it; after an fsync, a record that names the changes made durable. Once the
 * process is killed, the harness reverts some of the others. undo_log.rs reads the format.
 *
 * Not covered: writable memory maps, io_uring, raw system calls, and mkdir and rmdir. */
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <fcntl.h>
#include <inttypes.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include "../preload.h"

enum kind { WRITE = 1, RESIZE, CREATE, UNLINK, RENAME, SYNC };

/* A record is identified by its position: its byte offset in the log. */
struct record {
    uint64_t kind;
    uint64_t inode;      /* The file, or an entry's directory. In SYNC, 0 means every inode. */
    uint64_t start, end; /* The changed bytes. In SYNC, the positions that became durable. */
    uint64_t old_size;
    uint64_t payload_size; /* The payload is the old bytes, or NUL-terminated paths. */
};

/* A hard link that keeps a removed file until its removal is durable. */
struct retained_file {
    uint64_t directory_inode, position;
    struct retained_file *next;
};

/* Held from a record's append to the end of its change, so the log has the changes' real order. */
static pthread_mutex_t log_mutex = PTHREAD_MUTEX_INITIALIZER;
static struct retained_file *retained_files;
static const char *data_directory, *undo_directory;
static int log_fd = -1;

static void require(bool condition, const char *operation) {
    if (condition) return;
    fprintf(stderr, "power-loss library: cannot %s: %m\n", operation);
    abort();
}

__attribute__((constructor)) static void open_log(void) {
    data_directory = getenv("POWER_LOSS_DATA_DIRECTORY");
    undo_directory = getenv("POWER_LOSS_UNDO_DIRECTORY");
    require(data_directory && undo_directory, "read its environment variables");
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/log", undo_directory);
    log_fd = REAL(open)(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    require(log_fd >= 0, "open the undo log");
}

static uint64_t get_log_position(void) { return lseek(log_fd, 0, SEEK_END); }

static uint64_t append_record(struct record record, const void *payload) {
    uint64_t position = get_log_position();
    struct iovec parts[] = {{&record, sizeof record}, {(void *)payload, record.payload_size}};
    ssize_t expected_size = sizeof record + record.payload_size;
    require(REAL(writev)(log_fd, parts, 2) == expected_size, "append to the undo log");
    return position;
}

static bool is_tracked_path(const char *path) {
    size_t length = strlen(data_directory);
    return !strncmp(path, data_directory, length) && (path[length] == '/' || !path[length]);
}

static bool read_fd_path(int fd, char path[PATH_MAX]) {
    if (fd == AT_FDCWD) return getcwd(path, PATH_MAX);
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, PATH_MAX - 1);
    if (length >= 0) path[length] = 0;
    return length >= 0;
}

static bool is_tracked_fd(int fd) {
    struct stat status;
    char path[PATH_MAX];
    return log_fd >= 0 && !fstat(fd, &status) &&
           (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode)) && read_fd_path(fd, path) &&
           is_tracked_path(path);
}

/* ---- Durability ---- */

static void format_retained_path(char path[PATH_MAX], uint64_t position) {
    snprintf(path, PATH_MAX, "%s/%" PRIu64, undo_directory, position);
}

static void log_sync(uint64_t inode, uint64_t start, uint64_t end) {
    append_record((struct record){SYNC, inode, start, end, 0, 0}, NULL);
    for (struct retained_file **link = &retained_files, *file; (file = *link);) {
        if ((inode && file->directory_inode != inode) || file->position >= end) {
            link = &file->next;
            continue;
        }
        char path[PATH_MAX];
        format_retained_path(path, file->position);
        REAL(unlink)(path);
        *link = file->next;
        free(file);
    }
}

static uint64_t get_inode(int fd) {
    struct stat status;
    require(!fstat(fd, &status), "read a file's inode");
    return status.st_ino;
}

/* A sync covers only the changes that were complete when it began. */
static int run_sync(int (*sync_function)(int), int fd, bool covers_all_files) {
    if (!is_tracked_fd(fd)) return sync_function(fd);
    pthread_mutex_lock(&log_mutex);
    uint64_t end = get_log_position();
    pthread_mutex_unlock(&log_mutex);
    if (sync_function(fd)) return -1;
    pthread_mutex_lock(&log_mutex);
    log_sync(covers_all_files ? 0 : get_inode(fd), 0, end);
    pthread_mutex_unlock(&log_mutex);
    return 0;
}

int fsync(int fd) { return run_sync(REAL(fsync), fd, false); }
int fdatasync(int fd) { return run_sync(REAL(fdatasync), fd, false); }
int syncfs(int fd) { return run_sync(REAL(syncfs), fd, true); }

/* ---- File contents ---- */

static uint64_t log_old_bytes(enum kind kind, int fd, uint64_t start, uint64_t end) {
    struct stat status;
    require(!fstat(fd, &status), "read a file's size");
    uint64_t old_size = status.st_size, old_end = end < old_size ? end : old_size;
    uint64_t size = old_end > start ? old_end - start : 0;
    char *old_bytes = NULL;
    if (size) {
        /* fd may be write-only or use direct I/O, so the read uses another descriptor. */
        char link[32];
        snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        int read_fd = REAL(open)(link, O_RDONLY | O_CLOEXEC);
        old_bytes = malloc(size);
        require(old_bytes && pread(read_fd, old_bytes, size, start) >= 0, "read the old bytes");
        close(read_fd);
        /* Trailing zeros are implied, which keeps writes to preallocated space out of the log. */
        while (size && !old_bytes[size - 1]) size--;
    }
    struct record record = {kind, status.st_ino, start, end, old_size, size};
    uint64_t position = append_record(record, old_bytes);
    free(old_bytes);
    return position;
}

/* An offset of -1 means the descriptor's own offset. */
static ssize_t run_write(int fd, const struct iovec *parts, int count, off_t offset, int flags) {
    uint64_t size = 0;
    for (int index = 0; index < count; index++) size += parts[index].iov_len;
    int open_flags = fcntl(fd, F_GETFL);
    pthread_mutex_lock(&log_mutex);
    uint64_t start = (open_flags & O_APPEND) ? lseek(fd, 0, SEEK_END)
                     : offset < 0            ? lseek(fd, 0, SEEK_CUR)
                                             : offset;
    uint64_t position = log_old_bytes(WRITE, fd, start, start + size);
    ssize_t result = REAL(pwritev2)(fd, parts, count, offset, flags);
    bool is_synchronous = (open_flags & O_DSYNC) || (flags & (RWF_DSYNC | RWF_SYNC));
    if (result >= 0 && is_synchronous) log_sync(get_inode(fd), position, position + 1);
    pthread_mutex_unlock(&log_mutex);
    return result;
}

ssize_t write(int fd, const void *bytes, size_t size) {
    if (!is_tracked_fd(fd)) return REAL(write)(fd, bytes, size);
    return run_write(fd, &(struct iovec){(void *)bytes, size}, 1, -1, 0);
}

ssize_t pwrite(int fd, const void *bytes, size_t size, off_t offset) {
    return pwritev2(fd, &(struct iovec){(void *)bytes, size}, 1, offset, 0);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    return pwritev2(fd, parts, count, -1, 0);
}

ssize_t pwritev(int fd, const struct iovec *parts, int count, off_t offset) {
    return pwritev2(fd, parts, count, offset, 0);
}

ssize_t pwritev2(int fd, const struct iovec *parts, int count, off_t offset, int flags) {
    return (is_tracked_fd(fd) ? run_write : REAL(pwritev2))(fd, parts, count, offset, flags);
}

int ftruncate(int fd, off_t size) {
    if (!is_tracked_fd(fd)) return REAL(ftruncate)(fd, size);
    pthread_mutex_lock(&log_mutex);
    log_old_bytes(RESIZE, fd, size, UINT64_MAX);
    int result = REAL(ftruncate)(fd, size);
    pthread_mutex_unlock(&log_mutex);
    return result;
}

/* ---- Directory entries ---- */

struct entry {
    char path[2 * PATH_MAX];
    uint64_t directory_inode;
};

/* Returns whether name, relative to directory_fd, is an entry under the data directory. */
static bool resolve_entry(int directory_fd, const char *name, struct entry *entry) {
    char base[PATH_MAX] = "", joined[2 * PATH_MAX], directory[PATH_MAX];
    if (log_fd < 0 || (name[0] != '/' && !read_fd_path(directory_fd, base))) return false;
    snprintf(joined, sizeof joined, "%s/%s", base, name);
    char *separator = strrchr(joined, '/');
    *separator = 0;
    struct stat status;
    if (!realpath(joined, directory) || !is_tracked_path(directory) || stat(directory, &status))
        return false;
    snprintf(entry->path, sizeof entry->path, "%s/%s", directory, separator + 1);
    entry->directory_inode = status.st_ino;
    return true;
}

/* Logs a change of entry, and retains the file that the entry names now, if any. */
static void log_entry(enum kind kind, const struct entry *entry, const char *source_path) {
    char payload[4 * PATH_MAX + 1], retained_path[PATH_MAX];
    uint64_t size = snprintf(payload, sizeof payload, "%s%c%s", entry->path, 0, source_path) + 1;
    struct record record = {kind, entry->directory_inode, 0, 0, 0, size};
    uint64_t position = append_record(record, payload);
    format_retained_path(retained_path, position);
    if (link(entry->path, retained_path)) return;
    struct retained_file *file = malloc(sizeof *file);
    require(file, "allocate memory");
    *file = (struct retained_file){entry->directory_inode, position, retained_files};
    retained_files = file;
}

static int run_open(int directory_fd, const char *name, int flags, va_list arguments) {
    bool has_mode = (flags & O_CREAT) || (flags & O_TMPFILE) == O_TMPFILE;
    mode_t mode = has_mode ? va_arg(arguments, mode_t) : 0;
    struct entry entry;
    if (!(flags & (O_CREAT | O_TRUNC)) || !resolve_entry(directory_fd, name, &entry))
        return REAL(openat)(directory_fd, name, flags, mode);
    pthread_mutex_lock(&log_mutex);
    bool is_new = (flags & O_CREAT) && access(entry.path, F_OK);
    if (is_new) log_entry(CREATE, &entry, "");
    int fd = REAL(openat)(directory_fd, name, flags & ~O_TRUNC, mode);
    /* Inode numbers are reused: earlier records of this one belong to a deleted file. */
    if (fd >= 0 && is_new) log_sync(get_inode(fd), 0, get_log_position());
    pthread_mutex_unlock(&log_mutex);
    if (fd >= 0 && !is_new && (flags & O_TRUNC)) require(!ftruncate(fd, 0), "truncate a file");
    return fd;
}

int open(const char *name, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int fd = run_open(AT_FDCWD, name, flags, arguments);
    va_end(arguments);
    return fd;
}

int openat(int directory_fd, const char *name, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int fd = run_open(directory_fd, name, flags, arguments);
    va_end(arguments);
    return fd;
}

int unlinkat(int directory_fd, const char *name, int flags) {
    struct entry entry;
    if ((flags & AT_REMOVEDIR) || !resolve_entry(directory_fd, name, &entry))
        return REAL(unlinkat)(directory_fd, name, flags);
    pthread_mutex_lock(&log_mutex);
    log_entry(UNLINK, &entry, "");
    int result = REAL(unlinkat)(directory_fd, name, flags);
    pthread_mutex_unlock(&log_mutex);
    return result;
}

int unlink(const char *name) { return unlinkat(AT_FDCWD, name, 0); }

int renameat(int source_fd, const char *source_name, int target_fd, const char *target_name) {
    struct entry source, target;
    if (!resolve_entry(source_fd, source_name, &source) ||
        !resolve_entry(target_fd, target_name, &target) || access(source.path, F_OK))
        return REAL(renameat)(source_fd, source_name, target_fd, target_name);
    pthread_mutex_lock(&log_mutex);
    log_entry(RENAME, &target, source.path);
    int result = REAL(renameat)(source_fd, source_name, target_fd, target_name);
    pthread_mutex_unlock(&log_mutex);
    return result;
}

int rename(const char *source_name, const char *target_name) {
    return renameat(AT_FDCWD, source_name, AT_FDCWD, target_name);
}

DEFINE_ALIAS(open64, open);
DEFINE_ALIAS(openat64, openat);
DEFINE_ALIAS(pwrite64, pwrite);
DEFINE_ALIAS(pwritev64, pwritev);
DEFINE_ALIAS(pwritev64v2, pwritev2);
DEFINE_ALIAS(ftruncate64, ftruncate);
