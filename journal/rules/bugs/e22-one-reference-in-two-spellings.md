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

**Left.** Text with a joiner or a selector, or that is only partly decomposed, has too many spellings to look for. To find those, the index would have to be made again from the whole archive by a normalised key, while old entries replay by the old one. That was not tried.

**Tests.** `references::a_reference_that_was_stored_decomposed_bars_its_composed_form` in the simulator's scripts, and `so_does_one_that_was_stored_with_a_selector`, which is expected to fail.
