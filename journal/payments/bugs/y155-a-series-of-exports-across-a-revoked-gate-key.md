# Y155: a series of exports counts the voucher of a revoked gate's key

> Open. What `verify` counts depends on the order of the files. It is a way round the fix of Z13.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. Release 0.10.0 has it too.

**The promise.** [Paying from vaults](../../../docs/payments.md) says that a voucher by a key that the vault has since revoked does not count, and that `verify` and its `--csv` count each reference once.

**To reproduce it.** The vault `hot` has the members alice, bob and carol, and `backend` and `gate` with no weight. Two members rotate it. Its rules are `small=1 of gate` and `large=2 of alice,bob,carol; 1 of gate`, and its policy has a tier for each. A gate and a relay run.

1. Pay `w-1` under `small`, and wait until it is final. Run `audit export hot --out jan.jsonl`, with the relay.
2. Run `key replace gate.pub gate2.pub --revoke`, signed by alice, bob and the new key. Restart the gate with both keys, and unfreeze the vault if it is frozen.
3. Pay `w-2`, and wait until it is final. Run `audit export hot --after jan.jsonl --out feb.jsonl`.
4. Run `verify jan.jsonl feb.jsonl`, and then `verify feb.jsonl jan.jsonl`.

**How it showed.** The first order counted 2 transactions and no approval without a voucher. The second counted 1 and 1. That showed in 2 runs of 2, and not without `--revoke`. With a fresh export of all time as a third file, the spreadsheet once had two `sign` rows for `w-1`.

**Cause.** By reading, `take` in `crates/client-core/src/ledger.rs` judges a voucher by the chain that it has read so far. Also, `--after` never asks again about a final payment whose voucher's key has since been revoked.

**Cure.** None was tried. The cause suggests judging vouchers after all the files' epochs are read, and carrying such a payment into the next export.

**Test.** None.
