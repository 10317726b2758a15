/* Preloaded into a node to delay its writes and fsyncs, as a slow device with one queue would.
 *
 * A write to a regular file occupies the device for its size over the rate, and an fsync for a
 * fixed time. Direct writes and fsyncs wait until the device has finished them. A buffered write
 * waits only while more than MAX_DIRTY_BYTES are queued. Reads are not delayed. */
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#include "../preload.h"

#define MAX_DIRTY_BYTES (256 << 20)
#define NS_PER_S 1000000000

/* A shared mapping of the file that mod.rs reads and writes. */
static struct device {
    _Atomic int64_t ns_per_mb, fsync_ns; /* Set by the harness. Zero means no delay. */
    _Atomic int64_t waiting_count;       /* Threads that sleep in this library. */
    _Atomic int64_t busy_ns;             /* The total duration of all requests, queued ones too. */
    _Atomic int64_t busy_until_ns;       /* On CLOCK_MONOTONIC. */
} *device;

__attribute__((constructor)) static void map_device(void) {
    const char *path = getenv("SLOW_DISK_STATE_FILE");
    int fd = path ? open(path, O_RDWR | O_CLOEXEC) : -1;
    void *address = mmap(NULL, sizeof *device, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (address == MAP_FAILED) {
        perror("slow-disk library: cannot map SLOW_DISK_STATE_FILE");
        abort();
    }
    close(fd);
    device = address;
    device->waiting_count = 0;
}

/* Queues a request, and sleeps until it is at most slack_ns from its completion. */
static void submit_request(int64_t duration_ns, int64_t slack_ns) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    int64_t now_ns = now.tv_sec * NS_PER_S + now.tv_nsec, queue_end_ns = device->busy_until_ns, end_ns;
    do end_ns = (queue_end_ns > now_ns ? queue_end_ns : now_ns) + duration_ns;
    while (!atomic_compare_exchange_weak(&device->busy_until_ns, &queue_end_ns, end_ns));
    device->busy_ns += duration_ns;

    int64_t wake_ns = end_ns - slack_ns;
    if (wake_ns <= now_ns) return;
    struct timespec wake = {wake_ns / NS_PER_S, wake_ns % NS_PER_S};
    device->waiting_count++;
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &wake, NULL) == EINTR) continue;
    device->waiting_count--;
}

static ssize_t delay_write(int fd, ssize_t size) {
    int64_t ns_per_mb = device ? device->ns_per_mb : 0;
    struct stat status;
    if (ns_per_mb && size > 0 && fd != STDERR_FILENO && !fstat(fd, &status) && S_ISREG(status.st_mode)) {
        bool is_buffered = !(fcntl(fd, F_GETFL) & (O_DIRECT | O_DSYNC));
        submit_request(size * 1e-6 * ns_per_mb, is_buffered ? MAX_DIRTY_BYTES * 1e-6 * ns_per_mb : 0);
    }
    return size;
}

static int delay_sync(int fd) {
    if (device && (device->ns_per_mb || device->fsync_ns)) submit_request(device->fsync_ns, 0);
    return fd;
}

ssize_t write(int fd, const void *bytes, size_t size) {
    return delay_write(fd, REAL(write)(fd, bytes, size));
}

ssize_t pwrite(int fd, const void *bytes, size_t size, off_t offset) {
    return delay_write(fd, REAL(pwrite)(fd, bytes, size, offset));
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    return delay_write(fd, REAL(writev)(fd, parts, count));
}

ssize_t pwritev(int fd, const struct iovec *parts, int count, off_t offset) {
    return delay_write(fd, REAL(pwritev)(fd, parts, count, offset));
}

int fsync(int fd) { return REAL(fsync)(delay_sync(fd)); }
int fdatasync(int fd) { return REAL(fdatasync)(delay_sync(fd)); }

DEFINE_ALIAS(pwrite64, pwrite);
DEFINE_ALIAS(pwritev64, pwritev);
