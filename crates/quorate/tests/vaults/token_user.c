// Logs in to SoftHSM with the gate's PIN, and tries to `extract` its first key as a member, or does `destroy` it.
#include <assert.h>
#include <stdio.h>
#include <string.h>

typedef unsigned long word;
// An attribute and a mechanism have the same form.
typedef struct { word kind; void *value; word length; } field;

word C_Initialize(void *), C_GetSlotList(char, word *, word *), C_OpenSession(word, word, void *, void *, word *),
    C_Login(word, word, char *, word), C_FindObjectsInit(word, field *, word), C_FindObjects(word, word *, word, word *),
    C_FindObjectsFinal(word), C_DestroyObject(word, word), C_GetAttributeValue(word, word, field *, word),
    C_SetAttributeValue(word, word, field *, word), C_CopyObject(word, word, field *, word, word *),
    C_GenerateKey(word, field *, field *, word, word *), C_WrapKey(word, field *, word, word, char *, word *);

enum { CKA_CLASS = 0, CKA_LABEL = 3, CKA_VALUE = 0x11, CKA_WRAP = 0x106, CKA_VALUE_LEN = 0x161, CKA_EXTRACTABLE = 0x162 };
enum { CKF_RW_SERIAL = 6, CKU_USER = 1, CKO_PRIVATE_KEY = 3, CKM_AES_KEY_GEN = 0x1080, CKM_AES_KEY_WRAP_PAD = 0x210a };

int main(int count, char **args) {
    char label[] = "quorate member 1", yes = 1, out[512];
    word slots[2], session, key, other, found = 2, class = CKO_PRIVATE_KEY, bytes = 32, room = sizeof out;
    field wanted[] = {{CKA_CLASS, &class, sizeof class}, {CKA_LABEL, label, strlen(label)}};
    assert(count == 2 && !C_Initialize(NULL) && !C_GetSlotList(1, slots, &found));
    assert(!C_OpenSession(slots[0], CKF_RW_SERIAL, NULL, NULL, &session) && !C_Login(session, CKU_USER, "1234", 4));
    assert(!C_FindObjectsInit(session, wanted, 2) && !C_FindObjects(session, &key, 1, &found) && found == 1);
    assert(!C_FindObjectsFinal(session));
    if (!strcmp(args[1], "destroy")) return C_DestroyObject(session, key) != 0;

    field wrapper[] = {{CKA_VALUE_LEN, &bytes, sizeof bytes}, {CKA_WRAP, &yes, 1}};
    assert(!C_GenerateKey(session, &(field){CKM_AES_KEY_GEN}, wrapper, 2, &other));
    printf("read %#lx, ", C_GetAttributeValue(session, key, &(field){CKA_VALUE, out, sizeof out}, 1));
    printf("wrap %#lx, ", C_WrapKey(session, &(field){CKM_AES_KEY_WRAP_PAD}, other, key, out, &room));
    printf("change %#lx, ", C_SetAttributeValue(session, key, &(field){CKA_EXTRACTABLE, &yes, 1}, 1));
    printf("copy %#lx\n", C_CopyObject(session, key, &(field){CKA_EXTRACTABLE, &yes, 1}, 1, &other));
}
