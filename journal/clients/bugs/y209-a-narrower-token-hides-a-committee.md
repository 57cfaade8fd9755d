# Y209: a balancer hides a committee from the feed with a narrower token

> Open. A signed page does not say whose token it was cut down for. It is a way round the fix of Z53.

**Found by** the model that fixed [Z53](z53-a-hidden-approval-and-an-old-payer.md), on paper, and then shown on real processes.

**How it showed.** A balancer that ends TLS sees its tenants' tokens. It put one that may read only `vault` in place of an executor's, which may read everything. The executor exited with 0, and had not paid an approval of `treasury`.

It takes a reader of more than one committee, and the swap must begin with that reader's very first page. A bookmark names its scope, so a node refuses it under any other. For the same reason the reader learns of it as soon as its own token gets through.

**Cause.** A node cuts a page down to the credential's scope, and signs that truly. A client does not know its own scope, so it cannot tell such a page from one for a narrow token of its own.

**Cure.** None has been built. For a page that is cut down, the node could sign a hash of the nonce and the token, which a client that has a token would compare. The core would then need the token from each host, also after a change of `token_file`, and the server would have to pass it to the node's core. A client whose gateway adds the token could not check it.

**Test.** `a_balancer_hides_no_committee_from_the_feed_with_a_narrower_token` in [`balancers.rs`](../../../crates/quorate/tests/users/balancers.rs). It is expected to fail.
