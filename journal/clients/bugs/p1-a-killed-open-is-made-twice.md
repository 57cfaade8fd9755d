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

## Another machine

We had argued that nobody can tell a repeated open from a second, equal payment. A model that read the argument answered that both can be refused for a while, since whoever wants the second can give a reference.

**Fix.** Before an open with no reference, the client core looks for an equal decision by that opener that is open or under an hour old. It refuses unless this home has reported that one. Only the command line does this.
A draft for a file has no opener yet, so anyone's decision bars it.

| Option, by reading only | Why not |
|---|---|
| The service refuses equal opens | It cannot know which opens were reported. So it would refuse every program of 0.8.0 that opens one payload twice, as the simulator's load and most of our tests do. It alone would see an open that is still on its way |
| The client derives a reference from the payload and a count | Payers keep references as their record. The count starts again past the retention, so a payer would pass over a new payment |

**What we undid.** Python and TypeScript first looked too, and refused what another *process* had opened. That refused sound programs of 0.8.0, such as two workers with one key, or the first case of E40.
Their opens also waited whenever lists do, where the promises say that opens go on. And the look [has to be blind](m100-the-look-for-an-equal-open-had-no-bound.md) in a busy committee, which is where libraries are used.
A library has no home, and so cannot know what it has reported. It takes each call for a new open again, as its manual says.

**Cost.** Each such open takes one more read in a committee with a short history, and three in another. It also takes a certificate for each of up to 256 decisions that the opener made elsewhere. It waits whenever the history does. We did not measure the rate. An open with a reference costs what it did.

**Left.** The look cannot see an open that is still on its way, or was lost, or has ended and is over an hour old, or lies beyond [its bounds](m100-the-look-for-an-equal-open-had-no-bound.md). `submit`, the libraries and the bare APIs send what was signed, and do not look.

**Tests.** In [`repeated_opens.rs`](../../../crates/quorate/tests/users/repeated_opens.rs), the first was expected to fail and now passes. The third is expected to fail, for an open on its way. So is Python's `test_an_open_with_no_reference_repeats_none_of_a_killed_process`.

**In 0.10.0** the look, the notes and the turns are deleted, and [every open needs a reference](../references-are-required.md).
