/* LD_PRELOAD library: a user or group quota. Once the files in $QUOTA_DIRECTORY have the number of bytes that the file
 * $QUOTA_BYTES_FILE holds, a pwrite that adds a page fails with EDQUOT. As with such a quota, statvfs is unchanged. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static int exceeds_quota(long long added_bytes) {
    long long remaining_bytes;
    FILE *file = fopen(getenv("QUOTA_BYTES_FILE"), "r");
    if (file == NULL) {
        return 0;
    }
    int field_count = fscanf(file, "%lld", &remaining_bytes);
    fclose(file);
    DIR *directory = field_count == 1 ? opendir(getenv("QUOTA_DIRECTORY")) : NULL;
    if (directory == NULL) {
        return 0;
    }
    struct stat64 status;
    for (struct dirent *entry; (entry = readdir(directory)) != NULL;) {
        if (fstatat64(dirfd(directory), entry->d_name, &status, 0) == 0 && S_ISREG(status.st_mode)) {
            remaining_bytes -= status.st_size;
        }
    }
    closedir(directory);
    return added_bytes > remaining_bytes;
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t position) {
    ssize_t (*call_pwrite)(int, const void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pwrite64");
    struct stat64 status;
    long long end_position = position + length;
    if (fstat64(descriptor, &status) == 0 && end_position > (status.st_size + 4095) / 4096 * 4096
            && exceeds_quota(end_position - status.st_size)) {
        errno = EDQUOT;
        return -1;
    }
    return call_pwrite(descriptor, buffer, length, position);
}

ssize_t pwrite(int descriptor, const void *buffer, size_t length, off_t position) {
    return pwrite64(descriptor, buffer, length, position);
}
