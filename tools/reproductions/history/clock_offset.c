// LD_PRELOAD library. Adds element N of the int64 array in CLOCK_OFFSET_FILE, in seconds, to the wall clock of a local cluster's node N.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t *offset_seconds;

__attribute__((constructor)) static void map_offset(int argc, char **argv) {
    const char *path = getenv("CLOCK_OFFSET_FILE");
    for (int index = 0; path && index + 1 < argc; index++) {
        if (strcmp(argv[index], "io.fencelog.harness.cluster.NodeMain") == 0) {
            int descriptor = open(path, O_RDONLY);
            int64_t *offsets = mmap(NULL, 4096, PROT_READ, MAP_SHARED, descriptor, 0);
            if (offsets == MAP_FAILED) abort();
            offset_seconds = offsets + atoi(argv[argc - 1]);
            close(descriptor);
        }
    }
}

int clock_gettime(clockid_t clock_id, struct timespec *result) {
    static int (*real_clock_gettime)(clockid_t, struct timespec *);
    if (!real_clock_gettime) real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    int status = real_clock_gettime(clock_id, result);
    if (status == 0 && offset_seconds && clock_id == CLOCK_REALTIME) result->tv_sec += *offset_seconds;
    return status;
}
