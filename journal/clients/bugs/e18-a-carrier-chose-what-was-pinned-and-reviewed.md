# E18: Whoever carried a file chose what was pinned, and what a review said

**Found by** a tester, a model that did not write the code.

**How it showed.** There were three ways.

1. The last signer of a founding handed back another of the same name. `submit` replaced the founder's pin with it, in silence.
2. A carrier appended his own founding to a plan. No signer was shown it, `committee pin` chose it, and the executor paid him.
3. A thief swapped two keys in a file of reports. `sign` said "carol's key", and the members reported Dana's.

**Cause.** A file's unsigned parts had the same type as verified data. Any write of a pin could replace one that had no verified epoch, though only `sign` warned of that.
A signature on a plan covers only its signer's steps. A report and an open sign the genesis and no epoch, yet their reviews took names and rules from the file's epoch.

**Fix.**

- Only `Pins::choose_founding` replaces a pin, and only a review leads there. `submit` compares every item and step with the pin and `--genesis` before it sends.
- `committee pin` shows each founding that this machine has not drafted or signed, and asks. `--signed-by` instead insists on a named key's signature for each. `sign` names the steps that it leaves out.
- A review of a report or an open takes names and rules from the pin's verified epoch, or from a first epoch, which is its own genesis. Otherwise it shows the bare key. A file that contradicts the pin, or renames a verified genesis, is refused.

| Option | Why not |
|---|---|
| Bind the whole plan into each signature | A carrier can strip the signatures, so the payer must name a key in any case. With a named key, the present signatures already prove what its holder saw. It would also have changed signed bytes |
| Pin without a question if one key has signed every founding | A dishonest member has that key |
| Only refuse an epoch that contradicts the pin | The forger chooses a higher number. The test does so |
| Put the chain in the file, so that any machine can verify the names | Release 0.8.0 could not read such a file, and the reports could not be written at once |

**A second case.** A tester who read the fix found the same trick in a vote. Its unsigned `hindsight` with a higher number displaced the pin's epoch, and hid that the opener had been removed. We had judged that field harmless, since it can only be stripped. The review now gives the pin's warnings beside the file's.

That tester also found a bug that the fix had caused. With an honest file and an old pin, the review gave outdated clauses, and only the epoch's number told of that. It now warns.
And a decoy item that claimed the same genesis under another name took the place of the warning that a pin would be replaced, since warnings went by genesis alone.

**What it does not do.** `--yes` skips the question of `committee pin`, as it skips every other. So the error for a script names `--signed-by`, and not `--yes`.

**Cost.** A script that runs `committee pin` on another machine needs `--signed-by`. A machine that has only ever signed files shows a reported key without a name, once its committee has rotated.
A second draft that was signed elsewhere needs `committee forget` on a machine that signed the first.

**Tests.** `submit_sends_no_other_founding_than_the_one_that_was_signed_here` and the two after it, in [`carried_files.rs`](../../../crates/quorate/tests/users/carried_files.rs).
