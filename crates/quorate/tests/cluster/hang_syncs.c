// Preloaded, it makes every sync hang once the file `hang` exists in the working directory.
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    if (access("hang", F_OK) == 0) {
        dprintf(2, "a sync hangs\n");
        for (;;) pause();
    }
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) { return fsync(fd); }
