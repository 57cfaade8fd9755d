// SoftHSM with the faults that the environment asks for. It is both a PKCS#11 module and a preloaded library.
//   DIE_AT=N       sends the process SIGTERM just before or after it empties a file, at the Nth such moment
//   FAILED_SIGNS=N fails the first N signatures
// It counts wrong PINs in the file `wrong`, and locks at the third, as a hardware token does.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

typedef unsigned long Word;
enum { GET_TOKEN_INFO = 6, LOGIN = 18, SIGN_INIT = 42, FLAGS_OFFSET = 96 };
enum { DEVICE_ERROR = 0x30, PIN_INCORRECT = 0xa0, PIN_LOCKED = 0xa4, FINAL_TRY = 0x20000 };
static struct { Word version; Word (*call[68])(Word, Word, Word, Word); } real, faulty;

static int setting(const char *name) { return getenv(name) ? atoi(getenv(name)) : 0; }

int ftruncate(int file, off_t length) {
    static int moments;
    if (++moments == setting("DIE_AT")) raise(SIGTERM);
    int result = syscall(SYS_ftruncate, file, length);
    if (++moments == setting("DIE_AT")) raise(SIGTERM);
    return result;
}

static int wrong_pins(void) {
    int count = 0;
    FILE *file = fopen("wrong", "r");
    if (file && (fscanf(file, "%d", &count) != 1 || fclose(file))) abort();
    return count;
}

static Word get_token_info(Word slot, Word info, Word c, Word d) {
    Word result = real.call[GET_TOKEN_INFO](slot, info, c, d);
    if (!result && wrong_pins() == 2) *(Word *)(info + FLAGS_OFFSET) |= FINAL_TRY;
    return result;
}

static Word login(Word session, Word user, Word pin, Word length) {
    int count = wrong_pins();
    if (count >= 3) return PIN_LOCKED;
    Word result = real.call[LOGIN](session, user, pin, length);
    FILE *file = fopen("wrong", "w");
    fprintf(file, "%d", result == PIN_INCORRECT ? count + 1 : 0);
    fclose(file);
    return result;
}

static Word sign_init(Word session, Word mechanism, Word key, Word d) {
    static int tries;
    return ++tries <= setting("FAILED_SIGNS") ? DEVICE_ERROR : real.call[SIGN_INIT](session, mechanism, key, d);
}

Word C_GetFunctionList(void **list) {
    void *module = dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW);
    ((Word(*)(void **))dlsym(module, "C_GetFunctionList"))(list);
    memcpy(&real, *list, sizeof real);
    faulty = real;
    faulty.call[GET_TOKEN_INFO] = get_token_info;
    faulty.call[LOGIN] = login;
    faulty.call[SIGN_INIT] = sign_init;
    *list = &faulty;
    return 0;
}
