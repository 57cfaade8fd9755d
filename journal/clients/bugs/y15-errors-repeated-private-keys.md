# Y15: Errors repeated private keys

**Found by** a tester, a model that did not write the code.

**How it showed.** With `QUORATE_KEY` set to a key in base64, or `alice=$(cat alice.key)` as an argument, the error printed the whole key, and a supervisor logged it.

**Cause.** Two readers of keys took care not to quote PEM. But the argument parser, the TOML parser, the error for a bad name and every "no such file" quote what they were given.

**Fix.**

| Where | What |
|---|---|
| Arguments and `QUORATE_` variables | The program refuses a private key in any of them before it parses one. So none is sent as a payload either |
| A missing file, or an argument that the parser quotes | It is not named if it looks like a token or a bare seed, which have no form to tell them by. A signer command loses its arguments |
| TOML | One reader, in place of four, gives the line and the setting, and no value |
| A bad name | A long one is cut to eight characters. It had been folded to lower case, so no filter would have known it |
| Any other error | It is cut off where a private key begins |
| The console | Find puts no private key into the address or into a request |
| Python | It quotes no long value, and no missing path that looks like a secret |

One filter on all output was the first idea. It would let an opener hide a part of a payload from the review, and would miss a key that had been split at `=` or folded.

**What it does not do.** A short secret that reads like a word cannot be told from a path, except in `QUORATE_PASSPHRASE_FILE`, which is never quoted.

**Tests.** `no_error_repeats_a_secret` in [Rust](../../../crates/quorate/tests/users/secrets.rs), and its like in [Python](../../../clients/python/tests/test_defaults.py). Both failed without the fix.
