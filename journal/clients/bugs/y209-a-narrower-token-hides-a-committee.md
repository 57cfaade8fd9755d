# Y209: a balancer hides a committee from the feed with a narrower token

> A signed page did not say whose token it was cut down for, which was a way round the fix of Z53. Now it does, and a reader takes only its own.

**Found by** the model that fixed [Z53](z53-a-hidden-approval-and-an-old-payer.md), on paper, and then shown on real processes.

**How it showed.** A balancer that ends TLS sees its tenants' tokens. It put one that may read only `vault` in place of an executor's, which may read everything. The executor exited with 0, and had not paid an approval of `treasury`.

It takes a reader of more than one committee, and the swap must begin with that reader's very first page. A bookmark names its scope, so a node refuses it under any other. For the same reason the reader learns of it as soon as its own token gets through.

**Cause.** A node cuts a page down to the credential's scope, and signs that truly. A client does not know its own scope, so it cannot tell such a page from one for a narrow token of its own.

**Fix.** If a scope cuts the selection down, the node also signs a hash of the nonce and the token, as `cut_for`. The client core then asks its host which token it shows, and treats a page that is cut for another as no answer. A page that is not cut has all that was asked for, whoever's token fetched it.

| Option | Verdict |
|---|---|
| Sign the scope itself | A client does not know its own, and would have to ask through the same balancer |
| Mix the token into every page's nonce | A client whose gateway adds the token could then read nothing |
| Accept any token that the client has ever shown | Built first. A model that attacked the design noted that an old, narrower token would count for good |
| **Accept the latest token, and those of the streams that are still open** | Chosen. Rust's streams keep the token that they began with |

**Cost.** One hash on each side for a page that is cut, by calculation. Nothing passes between nodes, so the fleet's size and its regions do not matter. A gateway that replaces its clients' tokens with narrow ones now needs clients that send none.

**What is left.** A client with no token takes whatever scope its gateway gives it. A watch and an inbox are not signed at all.

**Tests.** `a_balancer_hides_no_committee_from_the_feed_with_a_narrower_token` in [`balancers.rs`](../../../crates/quorate/tests/users/balancers.rs) was expected to fail, and now passes. It also reads with the narrow token, and with none. Python and TypeScript each have the case, and `vectors/pages.json` has three.
