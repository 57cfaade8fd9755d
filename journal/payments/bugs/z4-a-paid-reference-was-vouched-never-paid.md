# Z4: A paid reference got a verified `never`

**Found by** models, testing 0.10.0 on real processes.

**How it showed.** In two ways. A vault had the rule `notes = "1 of carol"`, and a mock relay served a `never` that Carol had signed, even after she had left (3 runs of 3). And a record that replaced a lost one under a clock that was five minutes slow vouched that a paid transfer had missed its deadline (4 of 4). The manual then lets a backend pay again.

**Cause.** The verifier took the lone last member of any rule for the gate. The gate compared its own date of birth with the shard's dates to tell what a lost record might have paid.

**Fix.** The gate is the member with which all the policy's tiers end, in the newest epoch that has one. A record that replaced another vouches only for stops and for its own promises, and says `unknown` of the rest. [What the gate trusts](../what-the-gate-trusts.md) has the cures that fail.

**Tests.** `vouchers` in the vectors fails under `any-last-member-is-the-gate`. The seeded thief finds it under `gate-dates-a-lost-record`.

**Cost.** A vault in which several members have ended rules alone needs its policy's document to verify a voucher. The relay and new exports give it, and an old export needs `--policies`. After the gate's key is replaced, no voucher counts until the gate has the new one.
