/* Preloaded into a node. While a trigger file exists, it affects all files below its directory:
 * `slow-fsync` adds 100 ms to fdatasync, `hang-fsync` blocks it, and `full-disk` fails pwrite. */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_trigger(int fd, const char *name) {
    char link[32], path[PATH_MAX] = {0}, trigger_path[PATH_MAX + 32], *separator;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0) return 0;
    while ((separator = strrchr(path, '/'))) {
        *separator = 0;
        snprintf(trigger_path, sizeof trigger_path, "%s/%s", path, name);
        if (!access(trigger_path, F_OK)) return 1;
    }
    return 0;
}

int fdatasync(int fd) {
    if (has_trigger(fd, "slow-fsync")) usleep(100000);
    while (has_trigger(fd, "hang-fsync")) usleep(10000);
    return syscall(SYS_fdatasync, fd);
}

ssize_t pwrite64(int fd, const void *buffer, size_t length, off64_t offset) {
    if (!has_trigger(fd, "full-disk")) return syscall(SYS_pwrite64, fd, buffer, length, offset);
    errno = ENOSPC;
    return -1;
}
