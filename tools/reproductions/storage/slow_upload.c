/* LD_PRELOAD library: a mounted bucket, which uploads a whole file at its fsync. An fsync of a file in $UPLOAD_DIRECTORY
 * takes one second for each $UPLOAD_BYTES_PER_SECOND of its size. Concurrent uploads do not slow each other. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int upload_and_sync(int descriptor, const char *function_name) {
    int (*call_sync)(int) = dlsym(RTLD_NEXT, function_name);
    char link[64], path[4096] = "";
    struct stat64 status;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("UPLOAD_DIRECTORY")) != NULL
            && fstat64(descriptor, &status) == 0 && S_ISREG(status.st_mode)) {
        usleep(status.st_size * 1000000LL / atoll(getenv("UPLOAD_BYTES_PER_SECOND")));
    }
    return call_sync(descriptor);
}

int fsync(int descriptor) {
    return upload_and_sync(descriptor, "fsync");
}

int fdatasync(int descriptor) {
    return upload_and_sync(descriptor, "fdatasync");
}
