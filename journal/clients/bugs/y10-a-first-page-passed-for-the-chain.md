# Y10: A chain's first page passed for the whole chain

**Found by** a tester, a model that did not write the code.

**How it showed.** A gate fetched `/chain` of a committee with 101 epochs, and got 100 links and `"live": 101`. Epoch 101 had revoked a key. `verify --approved` passed that key's approval.

**Cause.** One function verified both a page and a whole chain, so it could not heed `live`. The same held in Python, and `committee prove` and `cluster restore` took a first page and reported success.

**Fix.** `Chain::verify` and Python's `verify_chain` refuse a chain that ends before its own `live`. The code that fetches page by page calls `verify_page`.

| Option | Why not |
|---|---|
| Check only under `verify --approved` | It was the first plan. But a plain `verify` also lists what is held, and a user of either library judges a clearance by the epoch that is returned |
| Let `prove` take a part, and exit with 10 | It needs a second rule in `restore`. Whoever has only a part left can lower `live`, and the error says so |

**What it does not do.** `live` is unsigned, so this stops an accident and no liar. A liar could as well show an old chain.

**Tests.** `a_first_page_is_not_taken_for_the_whole_chain`, in [Rust](../../../crates/quorate/tests/users/defaults.rs) and [Python](../../../clients/python/tests/test_defaults.py). Both failed without the fix.
