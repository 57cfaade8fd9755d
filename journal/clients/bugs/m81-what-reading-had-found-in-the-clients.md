# M81: Small stalls and silences of the clients

**Found by** models that read the code. None had been run. Each now has a test, which failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Rust's `Approvals` never told of the freeze for an approval that shared its page with a gap | A page gave one turn | The notice is the next turn | [`rust_payers.rs`][rust] |
| A revoked approval that Rust had saved passed `verify --approved` beside an older chain | Only the other clients wrote the mark | A `VerifiedCertificate` carries it, as of its pin's last read | The same |
| After a rollback, one committee that contradicted its pin failed a library's feed for all, on every run | Its error was that of the page | Its approvals are owed, as a silent committee's are, and the reader is told once. With one pin, or none, it is still an error | The same |
| A wait over gRPC asked 45 times in a moment | A node with too many waiters [answers at once](../../serving/bugs/m5-idle-polls-keep-out-a-veto.md) | The client keeps back an answer with no news for up to half a second. Clients of 0.8.0 still spin | [`slow_reads.rs`](../../../crates/quorate/tests/users/slow_reads.rs) |
| A guardian's freeze waited, and the command said that a freeze never does | The message knew only of members | It sends the guardian to the members | [`carried_files.rs`][files] |
| A review named a key by a true epoch 1, long after that key was replaced | It warned only if the file claimed a later epoch | It always warns, since an old pin allows the same trick | The same |
| The stream `/v1/outcomes` gave no receipt that names its voters | It lacked the poll's `times` | It takes that | `a_feed_of_events_covers_all_shards_and_resumes_from_an_id_after_a_restart` |
| TypeScript's report threw `Invalid` after it was sent, and lost the other committees' results | The check of its reply failed | That is `Unknown`, with the code `bad_answer`. So it is for an open, and in Python | `faults.test.js` |
| TypeScript took `after: null`, a `committee` in an opening, and `pinned: {genesis: HASH}` | Nothing looked | Each is `Invalid`. A lone committee that is named `genesis` must be pinned as a `Committee` | `input.test.js` |
| The page listed a P-256 key and its passkey as two keys, one of them "former" | It went by their text | It goes by their point | `page.test.js` |

Rust's `terms` reads nothing, so a slow clock still has its request refused as too late. `Client::terms` counts from the shard's time.

[rust]: ../../../crates/quorate/tests/users/rust_payers.rs
[files]: ../../../crates/quorate/tests/users/carried_files.rs
