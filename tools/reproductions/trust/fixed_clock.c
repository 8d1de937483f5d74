// LD_PRELOAD library. Holds the wall clock at $FIXED_CLOCK_SECONDS. Monotonic clocks are unchanged.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *result) {
    if (clock_id != CLOCK_REALTIME) return syscall(SYS_clock_gettime, clock_id, result);
    *result = (struct timespec){.tv_sec = atol(getenv("FIXED_CLOCK_SECONDS"))};
    return 0;
}
