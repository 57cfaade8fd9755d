# Y14: A comment in the token file was a token

**Found by** a tester, a model that did not write the code.

**How it showed.** A ruler of twenty `#` opened the node with every scope, and so did `#` followed by the token that had been commented out. With a space after the `#`, the reload failed, and the old token itself stayed good.

**Cause.** Every line was a token. The node, the client and `cluster prepare` each split the file in a way of their own.

**Fix.** One function, `quorate_keys::tokens`, passes over comments and rulers, and Python has its like. To refuse such lines looked stricter, but a failed reload keeps the old credentials, which is the second half of the bug.

**Cost.** One random base64 token in 4,096 starts with `//`, and is now a comment. The tokens that Quorate makes are hex.

**Test.** `a_comment_in_a_token_file_opens_nothing`, in [`secrets.rs`](../../../crates/quorate/tests/users/secrets.rs). It failed without the fix.

**The second half, in 0.9.0.** A model that read this file noted that any mistake at a reload still kept a deleted token good. A reload that fails now withdraws each token that its files no longer hold, and changes nothing else. To withdraw all would let one typo stop every client. The cost is that a reload of a half-written file shuts out the rest of its tokens until the next one. A file that cannot be read at all still withdraws nothing. The test is `reload::a_deleted_token_is_withdrawn_by_a_reload_that_fails`.

## A file that cannot be read

A model tester put one Latin-1 byte into the credentials, and deleted a token from the other file. It stayed good, though the log said otherwise, because no deletion counted unless both files could be read. Now each file is searched by itself, whatever bytes it has, and one that cannot be read counts as it last was. `a_deleted_token_is_withdrawn_by_a_reload_that_fails` has both cases.
