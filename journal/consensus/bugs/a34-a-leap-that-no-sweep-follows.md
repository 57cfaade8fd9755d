# A34: One old disk outranked its shard after a leap of terms that no sweep followed

**Found by** a tester, a model that did not write the code, in the second fix of [C14](c14-an-old-disk-outranks-its-shard.md).

**How it showed.** A replica with a fast clock and a hung disk leapt to a high term for a campaign that it could not send. Ordinary elections then went on from that term.
The shard later lost all its disks, and began again below it. When one old disk came back, an acknowledged approval became `interrupted`.

**Cause.** That fix stopped reading marks, on the premise that a sweep follows every leap and its ballot shows the term. A candidate leaps before it has won.

**Fix.** That fix is undone, so every sweep reads the last mark again.

**Test.** `terms::nor_does_one_from_after_a_leap_that_only_a_mark_shows`, in the simulator, loses an approval if the mark is not read.

**Cost.** The cases of C14 that it had cured are open again.

**What is left.** The leap stays unseen until something causes a mark, which C14 lists. In a trial, a leader whose term was far past its ballot's round logged a mark at once, and that cured it. But it needs ballots that carry terms.

**Since then,** [terms hold no clock](../timelines.md#terms) and never leap, so that fix and its test are gone.
