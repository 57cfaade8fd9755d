# C1: a long-lived program read a thief's line long after the freeze

Found by a tester of the work towards 0.4.0, a model that did not write the code.

**How it showed.** A `--long-lived` program was starting up, or pausing after an answer. The executor wrote it a line, which sat in the pipe
while the key was revoked and the committee frozen. Ten seconds later the program read it and paid.

**Cause.** The executor probed the program only behind an unanswered line, and only if another committee waited. It took a fresh start, and an
answer, to mean "reading".

**Fix.** The machine has one gate, `Intake`. No place is granted until the program has taken a space, and each line uses that answer up. So the
order is: the program reads, then the live epoch is read, then the line is written. The numbered probes of `Places` went. Only a probe restarts a
program that has ended. With `--batches` the gate opens once for each start of the program, since a slow start had the same fault there.
A program can take the space and then go away, as `read -t` does. If it has not begun its line after a second, it is killed and the payment fails.
A program that never reads is noted after 5 s, and fails the health check after a minute.

**Rejected.** Taking an unread line back out of the pipe: a shell reads a byte at a time, so it could get half. Killing at one second with no probe:
a program that needs two seconds to start would never pay.

**Tests.** `a_long_lived_program_that_is_not_reading_is_given_no_line` and `a_long_lived_program_that_asks_for_a_line_and_leaves_it_unread_is_ended`
show it: on the old binary the first failed, and the second hung until it was ended. The seeds' programs now pause as they start and after answers, and `check_start` refuses a line then.

**Cost.** A probe for each line without `--batches`. The pipe is watched for 0.3 ms before any timer is used. The rate was not measured again.

**Left.** A program that reads ahead into a queue of its own cannot be seen from outside. Nor is a batch called back once its program has shown that it reads.
