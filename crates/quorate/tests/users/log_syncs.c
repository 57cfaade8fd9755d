// Preloaded, it prints what each sync makes safe from a power cut: a file's bytes, or a folder's entries.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    struct stat it;
    fstat(fd, &it);
    if (S_ISDIR(it.st_mode)) {
        DIR *folder = fdopendir(openat(fd, ".", O_RDONLY));
        for (struct dirent *entry; (entry = readdir(folder));) {
            struct stat child;
            if (entry->d_name[0] != '.' && fstatat(fd, entry->d_name, &child, 0) == 0)
                dprintf(2, "synced name %s of %lu\n", entry->d_name, child.st_ino);
        }
        closedir(folder);
    } else {
        dprintf(2, "synced %ld bytes of %lu\n", it.st_size, it.st_ino);
    }
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) { return fsync(fd); }
