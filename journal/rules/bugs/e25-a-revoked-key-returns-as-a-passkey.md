# E25: under a full list, a revoked key got a seat again as a passkey

**Found by** a model tester of 0.8.0, which did not write the code, on real processes.

**How it showed.** A committee with 1,000 revoked keys revoked a P-256 key. A rotation that seated it again was refused, but one that seated the same private key as a passkey executed.

**Cause.** The [vetting](s8-a-full-list-lets-a-key-return.md) of added keys compared whole keys, and not their identities. So did its copy in the clients.

**Fix.** Both compare identities. They also search the live epoch: a rotation that only respells a member's key looks like its revocation under a full list, and would leave the seat to the thief.

A full list also says "revoked" of keys that are not, so their reports were acknowledged and not filed. From level 7, a report of a key that an open proposal would seat is filed, and freezes the committee if that executes. A report of another spelling of a seated key is refused, and the refusal gives the spelling to use. It cannot be filed, since no chain would accept the freeze that follows.

**Cost.** Under a full list, a member cannot move her key to another spelling, and needs a new one. **Left.** A report of a key that has never been proposed is still acknowledged as a report of a revoked key, and does not keep it from getting a seat later.

**Tests.** `returners::a_key_gets_no_seat_in_another_spelling_under_a_full_list_whether_it_has_left_or_is_leaving` and `returners::a_report_of_a_key_that_is_about_to_get_a_seat_stands_under_a_full_list`.

## The rotation that fills the list

A later model tester showed on real processes that the thaw which brings the list to 1,000 could still respell a reported key, with no pardon. Keys were vetted only if the *live* list was full, while reports are settled by the next one.
The service and the clients now go by the next list. So that rotation cannot bring back a key that left in the ordinary way either. The test is `returners::the_thaw_that_fills_the_list_cannot_respell_a_reported_key`.

## A certificate that a library saved lacked its mark

A model tester suspected this from reading. It was true: a revoked approval that Python had saved read as `clear` beside a chain from before the revocation.

**Cause.** Only `decision certificate` wrote the unsigned `clearance: revoked`. The client core drops the node's word for it, and added none of its own.

**Fix.** The core marks what it gives Python and TypeScript in all three ways: a read of the certificate, a wait, and the feed. A freeze leaves no mark, since the file must verify after the thaw.

**Cost.** To read an approval's certificate takes a read of the live epoch too. **Left.** Rust's `Certificate` is the signed proof alone, so a program that serialises one saves no mark. No file can show a revocation that came after it was saved.

**Tests.** Python's `test_a_saved_certificate_stays_revoked_beside_an_older_chain` failed before. TypeScript has one of the same name.
