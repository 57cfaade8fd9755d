// Preloaded, it puts a launch where a race or a stalled volume would. The variable TRAP says which.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

// It leaves a file of the trap's name, so that a test knows that it was sprung.
static int springs(const char *trap) {
    const char *chosen = getenv("TRAP");
    return chosen && strcmp(chosen, trap) == 0 && close(creat(trap, 0600)) == 0;
}

// A SIGSTOP for the daemon's group arrives during the call, and the SIGCONT comes after it.
pid_t setsid(void) {
    pid_t session = syscall(SYS_setsid);
    if (springs("stopped-keeper")) raise(SIGSTOP);
    return session;
}

// The first to call this is the guard.
int setpgid(pid_t process, pid_t group) {
    int result = syscall(SYS_setpgid, process, group);
    if (access("stopped-guard", F_OK) != 0 && springs("stopped-guard")) raise(SIGSTOP);
    return result;
}

// The stand-in names itself just before it closes its files.
int prctl(int option, ...) {
    va_list list;
    va_start(list, option);
    unsigned long rest[4];
    for (int at = 0; at < 4; at++) rest[at] = va_arg(list, unsigned long);
    va_end(list);
    if (option == PR_SET_NAME && strcmp((const char *)rest[0], "stand-in") == 0) {
        if (springs("slow-stand-in")) usleep(400000);
        if (springs("stalled-volume")) while (access("volume-is-back", F_OK) != 0) usleep(10000);
    }
    return syscall(SYS_prctl, option, rest[0], rest[1], rest[2], rest[3]);
}
