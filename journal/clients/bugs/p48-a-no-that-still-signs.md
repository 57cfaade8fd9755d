# P48: `key revoke` signed rejections after a no to its second question

**Found by** a tester, a model that did not write the code, in the fix of [P41](p41-a-thief-delays-a-revocation.md). No release had it.

**How it showed.** The second table listed a rejection beside two rotations. The user said no, and the rejection was signed and sent.

**Cause.** The first answer was taken to cover every rejection, while the second question showed and counted them.

**Fix.** A no stops all that is left. Each committee's result says how many decisions were not rejected, and the exit code is 10.

**What failed.** In 0.6.0 a declined plan took the path of one that could not be read. Another model tester got exit code 6, a false "could not be read", and no word of the rejections.

**Test.** `nothing_is_signed_after_a_no_to_the_second_question` failed before each fix, on real processes.

**Cost.** Whoever declines the other rotations must run the command again for the rejections, without the stolen key.
