# Z5: two gates paid one reference twice

> Each gate keeps its own record, and the service cannot tell two gates with one member's key apart. That key is now made in the token and cannot leave it, so two gates are two members.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** A second gate had its own token, record, relay and funded account, and the same key as a member. In the first run all ten references were paid twice. The threat model had admitted this.

**Cause.** A gate pays an approval for which its record has a promise. Both gates voted while the decision was open, with the same key, so both had one. The certificate does not say whose vote counted.

**Options.**

| Option | Verdict |
|---|---|
| A vote names the account or the record | Limits would still double, and a restore reopens references. A thief of the file could still vouch a false `never` |
| The key is a wallet's, on the asset keys' curve | It needs no second curve of the token. But a wallet's vote carries the whole open, and a wallet cannot sign a voucher |
| Ed25519 in the token | Fewer tokens have it, and its public half cannot be recovered from signatures. An interrupted command can leave a public object whose private half is missing |
| **P-256 in the token** | Chosen. It is proved by two signatures, as an asset key is |

**Fix.** `quorate-gate key` makes the key, and `--new` another. None is ever deleted, so the gate's keys are just the token's. The setting `keys` has gone, and with it the record's list of keys and the case of a key that the gate "no longer has". `quorate-gate member` is a signer command for foundings and consents. It signs no vote on a decision and no voucher, or a gate of 0.10.0 could have named it in `keys`.

**The upgrade.** A record of 0.10.0 opens as it is, and each vault needs one rotation. We ran a real gate of 0.10.0 up to one payment, two approvals that lacked funds and a stop. The new gate paid the two after the rotation, and vouched anew for all. The old key is not taken for the gate's own, since another gate may have had it. So an approval by it is paid only on this record's promise, and otherwise reads `unknown`. A decision that is still open under it gets no vote.

**The attack on paper,** by a model that did not write the design:

| Point | Answer |
|---|---|
| A stop of a decision under the old key was dropped, and not sealed | True, and it showed on real processes. The first cure noted which keys 0.10.0 had last vouched with, and [missed some](y217-an-upgraded-gate-dropped-a-stop.md). The gate now seals every stop of a transfer |
| A `never` from when two gates shared the file is vouched anew under the token's key | True. The record cannot know whether a second gate existed, so what it has from before is as good as the file was secret |
| A vault that changes to another gate leaves its record behind | True before as well. The new gate takes a reference that the fleet has freed for new, as after a lost record. The threat model now says so |
| A batch could hide a vote on a decision | Nodes take no such vote in a batch |
| Two records on one token | The token's mark already refuses one of them |

A cloned token is still a second gate with the same key. It has the same accounts too.

**Tests.** `two_gates_cannot_be_one_member_and_so_do_not_both_pay_one_reference` in [`identity.rs`](../../../crates/quorate/tests/vaults/identity.rs) replaces the expected failure, whose second gate can no longer be set up. [`formats.rs`](../../../crates/quorate/tests/vaults/formats.rs) takes the record of 0.10.0 through the rotation, and [`tokens.rs`](../../../crates/quorate/tests/vaults/tokens.rs) kills `key --new` at each write. The tester's script exits with 0 once its rig makes the key in the token. Every other script that sets up a gate needs that change too.

**Cost.** The token signs three times for each transfer, where it signed once, and nodes check a vote of P-256. `measure/gate.py` ran on debug builds at a load of 80 to 140 on 32 cores, so it says little. With 100 vaults, side by side, the old gate gave 220, 209 and 170 transfers a second, and the new one 92, 260 and 178. With 200 vaults the new one gave 252, 175 and 248. Time on the CPU is steadier: for 1,000 transfers the old gate took 1.79 s and the new one 2.09 s, at 277 and 238 a second. We did not find out why one run gave 92, and measured no release build.
