/* Preloaded into a node. While the file $CLOCK_STEP_PATH exists, the wall clock is a day ahead and the
 * boot clock is not, as in a virtual machine that was paused for a day. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && !access(getenv("CLOCK_STEP_PATH"), F_OK)) time->tv_sec += 86400;
    return result;
}
