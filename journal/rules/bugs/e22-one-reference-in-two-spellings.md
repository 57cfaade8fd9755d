# E22: one invoice was approved in two spellings of its reference

**Found by** a model tester of 0.8.0, which did not write the code, on real processes.

**How it showed.** `café-17` was opened with its accent composed, and again decomposed. The executor paid both.

**Cause.** References are compared byte for byte, and Unicode has several ways to write the same text.

**Fix.** From level 7 a leader refuses a *free* reference that is not in NFC, by `unicode-normalization`. One that is on record is found as it was written. Below level 7 an older leader would take a delayed copy of the refused open, so the rule waits for the level.

| Option | Fault |
|---|---|
| Normalise before comparing | The stored index holds digests of the bytes, so no stored reference in another form would be found |
| Clients normalise | One client that does not is enough, and a payer would get another text than was given |
| NFKC | It refuses full-width digits, which are usual in Japanese and do not look the same |

**Cost.** A program whose references are decomposed, as file names on a Mac can be, is refused until it normalises them. It must send those that it opened before as it did then: their NFC form is another reference. Letters of two scripts that look alike are still two references.

**Test.** `named_rules::a_free_reference_has_one_spelling_and_a_stored_one_is_found_as_it_was_written`.

## A second case: joiners and selectors

A later model tester got seven more pairs approved twice, on real processes. A joiner or a variation selector was taken after any character outside ASCII, as in `café` with U+FE0F, and so was the blank U+2800.

From level 7 a free reference has none of these. The tester proposed the finer rule by which payloads are shown. But that takes both `™` and its emoji spelling, which many fonts draw alike.
The cost is that a Persian or Indic word, or an emoji, must be written without its joiners and selectors. The test above has five of the pairs.

## A third case: what 0.8.0 had stored

A model that read this page saw that its advice leads to a second payment. A program is refused after the upgrade, starts to compose its references, and retries an open from before. The simulator then opened `café` a second time.

A leader now also looks for the decomposed form NFD of a free reference, in memory and in the index. If that is taken, the open is refused as `on_hold`, which can clear since that decision may yet be rejected. The message says to send the stored spelling. It costs a second look at the index for each new reference that has accents.

**Test.** `references::a_reference_that_was_stored_decomposed_bars_its_composed_form` in the simulator's scripts.

## Every stored spelling

Text with a joiner or a selector, or that is only partly decomposed, has too many spellings to look for. So its plain form could still be approved a second time.

**Fix.** The search now goes the other way. A stored reference that is not plain gets an *alias*, which is derived from its plain form. That form has no unseen characters, has ordinary spaces, and is in NFC. Memory and the index both list the decision under the alias too, and a leader looks for the alias of every free reference. That replaces the search for NFD.
Only a decision that keeps its reference has an alias in the index, since a later rejection of one spelling would otherwise hide the approval of another. Replicas do not consult aliases, so old logs replay as they did.

An index table now has one byte after its header. A table without it lacks the aliases, so it is made again from the archive. 0.8.0 ignores that byte, and leaves it out of what it writes.

| Option, by reading only | Why not |
|---|---|
| List the decision under the plain reference's own key | It would save a look. But the index keeps one record for each key, so the two spellings would hide each other |
| Look only if the reference is not ASCII | 0.8.0 took `w-4` with a blank U+2800, and the Kelvin sign for `K` |

**Cost.** Each node reads its archive of references once, at its first start after 0.8.0, as after a restore. If that node leads meanwhile, opens and reads by reference wait.
Every open with a reference takes two looks at the index in place of one, also one that follows a recent rejection. [One look](../references.md#where-to-look) takes 2 to 4 µs from the page cache. We measured neither cost anew.

**Left.** A leader that still runs 0.8.0 makes no such search.

**Tests.** `so_does_one_that_was_stored_with_a_selector_or_in_any_other_spelling`, whose first case was expected to fail, and `a_later_rejection_of_one_spelling_hides_no_approval_of_another`. Both failed before. The store has `the_tables_of_an_earlier_release_are_made_again_with_every_name`.

### What remaking the index broke

A model tester found two stalls of that first start, on real processes. No release has them.

On a disk below its reserve, the old tables were deleted and no new one was written, so reads by reference got `busy`. An index that replaces old tables may now be written there too, since it takes about the room that those freed. `so_they_are_on_a_low_disk_since_they_free_as_much_room` failed before. A node that restarted before it was done forgot this, and waited for room. So any incomplete index may now take up to half of the reserve, which brings `disk_full` for votes that much nearer. `an_index_without_its_tables_is_completed_on_a_low_disk` shows that. With less than half of the reserve free, such a node still waits.

If a block of the archive has no good copy, the index cannot be made. All of that shard's opens and reads by reference then wait for its repair, where 0.8.0 went on with its old tables. That stays, since the block may hold another spelling of any reference. To go back to 0.8.0 does not help, so finish repairs before the upgrade.
