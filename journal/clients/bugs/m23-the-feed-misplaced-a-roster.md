# M23: Python's feed put a roster's history in the wrong field

**Found by** the model that fixed E25, by reading, and then shown on real processes.

**How it showed.** A node that had joined later gave a certificate in the feed. Saved to a file, it could not be read again: "Expected `array`, got `object` - at `$.voted_ms`".

**Cause.** The feed built each certificate by position, and the history landed in `voted_ms`, which comes before `roster`.

**Fix.** It is passed by name, at no cost. A file that was saved so is mended by renaming its `voted_ms` to `roster`. TypeScript builds its certificates by name.

**Test.** `test_a_client_and_its_proofs_outlive_every_founding_node` now also saves a certificate from the feed, and verifies it in Python and with `quorate verify`. It failed before.
