# P1: An open that was killed, and run again, made two decisions

**Found by** a model tester, as a lead. It was then reproduced on real processes.

**How it showed.** `decision open` without a reference got SIGTERM after its request had gone. The same command then exited 0 with a second decision, and both could be paid.

**Cause.** The note of [T24](t24-submit-and-open-again.md) was written only once the command had given up, and removed as soon as an answer came. With `--approve`, a whole vote lay between that answer and its report.

**Fix.** The note is written and synced before the open is sent, and removed once the result is printed. It stays if the approval is unknown. Each request has a note of its own, so that one's answer removes no other's.
No signal is handled, so SIGKILL and a power cut are covered too.

**Test.** `verdicts::an_open_that_is_killed_while_it_waits_is_not_signed_again` and `an_open_that_is_killed_between_its_answer_and_its_report_is_not_signed_again`. Both failed without the fix.

**What that broke.** Of two equal opens that ran at once from one home, the second could exit 6, where 0.3.0 made two decisions. To ignore the note of a process that still runs would be unsound, since it may yet die unreported.
So equal opens take turns, by a lock on a file, and the later one goes on only if the earlier has reported. `an_open_waits_for_an_equal_one_that_runs_and_goes_on_only_if_that_reports` failed before.

**Cost.** Four more syncs for an open without a reference. Equal opens from one home run one at a time, and exit 6 if one takes longer than their `--timeout`.

**Left.** A home that cannot be written keeps no note, and nor does another machine. Only a reference makes an open safe to repeat everywhere.

**In 0.9.0** an open without a reference is refused before it is signed, unless its home can be written (`verdicts::an_open_that_cannot_be_noted_needs_a_reference`). `submit` is not, since a file is safe to send twice. Another machine is still left, and so is a disk that fills between that check and the note.
