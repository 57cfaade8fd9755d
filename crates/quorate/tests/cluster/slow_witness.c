// Preloaded, it holds each write to a witness's store back. So a kill loses what a power cut would.
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/witness/")) usleep(400000);
    return syscall(SYS_pwrite64, fd, bytes, count, offset);
}
