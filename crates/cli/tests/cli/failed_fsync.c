/* Preloaded into a node. A file named `fail-fsync` makes the next fdatasync in its directory fail.
 * As with a real write-back error, a retry then succeeds. */
#define _GNU_SOURCE
#include <errno.h>
#include <libgen.h>
#include <limits.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) {
    char link[32], path[PATH_MAX] = {0}, trigger_path[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0) return -1;
    snprintf(trigger_path, sizeof trigger_path, "%s/fail-fsync", dirname(path));
    if (unlink(trigger_path)) return syscall(SYS_fdatasync, fd);
    errno = EIO;
    return -1;
}
