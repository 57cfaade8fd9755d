# Z4: A paid reference got a verified `never`

**Found by** models, testing 0.10.0 on real processes.

**How it showed.** In two ways. A vault had the rule `notes = "1 of carol"`, and a mock relay served a `never` that Carol had signed, even after she had left (3 runs of 3). And a record that replaced a lost one under a clock that was five minutes slow vouched that a paid transfer had missed its deadline (4 of 4). The manual then lets a backend pay again.

**Cause.** The verifier took the lone last member of any rule for the gate. The gate compared its own date of birth with the shard's dates to tell what a lost record might have paid.

**Fix.** The gate is the member with which all the policy's tiers end, in the newest epoch that has one. A record that replaced another vouches only for stops and for its own promises, and says `unknown` of the rest. [What the gate trusts](../what-the-gate-trusts.md) has the cures that fail.

**Tests.** `vouchers` in the vectors fails under `any-last-member-is-the-gate`. The seeded thief finds it under `gate-dates-a-lost-record`.

**Cost.** A vault in which several members have ended rules alone needs its policy's document to verify a voucher. The relay and new exports give it, and an old export needs `--policies`. After the gate's key is replaced, no voucher counts until the gate has the new one.

## The rest: a reference that both the record and the fleet have forgotten

That fix still let a new record vouch for a stop, or for its own promise. Both are true of the decision, and false of its reference if a lost record paid that and the fleet then freed it, by a restore or by its retention. No attestation shows either, so **a record that replaced another now vouches `never` for nothing.** It [seals `unknown`](y300-a-stop-that-read-interrupted-was-not-sealed.md), and gives the cause.

Vouching while the shard is in the vault's first generation fails, since the retention frees references within one.

**Cost.** Under such a record, for good, every transfer that ends unpaid needs a look at the chain before it is paid again.

**Test.** The seeded thief's `stop_a_forgotten_reference` fails under `new-record-vouches-for-a-reference`.

**Still open.** If that reference is opened again despite its `unknown`, and approved, it is paid again. The gate sees the same bytes as for a new reference, and no transaction names its reference. So only a new record that pays nothing at all could refuse it. `a_reference_that_the_record_and_the_fleet_have_both_lost_is_not_paid_again` is expected to fail.
