/* Preloaded into a node. Every pwrite fails with ENOSPC while the file $DISK_FULL_PATH exists. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int fd, const void *buffer, size_t count, off64_t offset) {
    if (access(getenv("DISK_FULL_PATH"), F_OK)) return syscall(SYS_pwrite64, fd, buffer, count, offset);
    errno = ENOSPC;
    return -1;
}
