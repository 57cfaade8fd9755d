# M34: A signer gave up a decision that one node had forbidden

**Found by** a model tester, as a lead from reading.

**How it shows.** While credentials are changed node by node, the inbox's node may allow what another forbids. The decision then got no vote until the inbox reconnected.

**Cause and fix.** The signer took `forbidden` as final. It now tries again, as it does after a refused token.

**Cost.** A signer that may never vote asks its policy about each decision once a minute, until that ends.

**Test.** `a_signer_tries_again_what_one_node_has_forbidden_for_a_moment` in [`policies.rs`](../../../crates/quorate/tests/users/programs/policies.rs), where a relay gives the refusal.
