# Z5: two gates pay one reference twice

> Open. Each gate keeps its own record, and the service cannot tell two gates with one member's key apart.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** A second gate had its own token, record, relay and funded account, and the same key as a member. In the first run all ten references were paid twice. The threat model had admitted this. The tester did not try a limit that vaults of two gates share.

**Cause.** By reading, a gate pays an approval for which its record has a promise. Both gates vote while the decision is open, with the same key, so both have one. The certificate does not say whose vote counted.

**Cures.** None has been tried. The vault's policy could name the account that pays, or a gate's vote could name its record. A gate would then pay only on its own vote.

**Test.** `two_gates_do_not_both_pay_one_reference` in [`open_bugs.rs`](../../../crates/quorate/tests/vaults/open_bugs.rs). It holds the second gate's vote back until the first has paid. It is expected to fail.
