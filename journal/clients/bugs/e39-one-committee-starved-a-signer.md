# E39: One committee's backlog or payload left a signer's other committees unsigned

**Found by** two testers, models that did not write the code.

**How it showed.** A long-lived policy took 0.2 s for each line, and one opener opened 2,000 decisions. Another committee's only decision expired unjudged after 75 s, and the policy was killed every 30 s. Separately, a payload with U+2028 made a policy in Node.js read half a line and die, with all that was in flight.

**Cause.** A committee could queue 256 lines, and the timeout ran from when a line was queued. The lines were valid JSON, but held three characters at which some readers end a line.

**Fix.** A committee has `--jobs` places, and one more for each answer of the last three seconds, up to 256. So its queue takes the policy about that long, however slow that is. A line's time begins once all earlier ones are answered. The lines of all three daemons escape U+0085, U+2028 and U+2029.

| Option | Why not |
|---|---|
| Only count the timeout from the last answer | The other committee would still wait 51 s in that case |
| Escape all that is not ASCII | Scripts cut references out of the line, and keep them as their record of what was paid |

**Cost.** A fast policy needs a few rounds of answers to reach 256 lines at once. We did not measure that.

**A wrong first design.** Only answers earned places. An older test, whose policy gathers 200 lines before it answers any, then hung. So places also grow while the policy has emptied its pipe and been silent for three seconds.

**What it does not do.** A policy that reads ahead without bound, answers in turn, and takes over three seconds for each line looked like one that gathers. A silence now counts only from when a line was given, and only once it is three seconds longer than the one before the last answer. In a test, such a policy had been given all 60 lines, and now has under 20.
Before its first answer, the two policies have done exactly the same. So it can then still get 256 lines of one committee, and `nor_for_its_first_silence` is expected to fail.
We looked again at giving no places for a first silence. That would stop a policy which holds some lines for an outside answer while it judges others: if its first `--jobs` lines are held, it gets no more until its timeout. Up to that point it too has done the same as the slow one, so one of the two must be served badly.

**Tests.** The first two of [`policies.rs`](../../../crates/quorate/tests/users/programs/policies.rs), and `no_payload_puts_a_character_in_a_programs_line_at_which_some_readers_end_it` in [`programs.rs`](../../../crates/quorate/tests/users/programs.rs).
