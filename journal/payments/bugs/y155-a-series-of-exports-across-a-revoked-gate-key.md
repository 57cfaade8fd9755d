# Y155: a series of exports counted the voucher of a revoked gate's key

> What `verify` counted depended on the order of the files, which was a way round the fix of Z13. It now judges vouchers once all files are read.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. Release 0.10.0 has it too.

**The promise.** [Paying from vaults](../../../docs/payments.md) says that a voucher by a key that the vault has since revoked does not count, and that `verify` and its `--csv` count each reference once.

**To reproduce it.** The vault `hot` has the members alice, bob and carol, and `backend` and `gate` with no weight. Two members rotate it. Its rules are `small=1 of gate` and `large=2 of alice,bob,carol; 1 of gate`, and its policy has a tier for each. A gate and a relay run.

1. Pay `w-1` under `small`, and wait until it is final. Run `audit export hot --out jan.jsonl`, with the relay.
2. Run `key replace gate.pub gate2.pub --revoke`, signed by alice, bob and the new key. Restart the gate with both keys, and unfreeze the vault if it is frozen.
3. Pay `w-2`, and wait until it is final. Run `audit export hot --after jan.jsonl --out feb.jsonl`.
4. Run `verify jan.jsonl feb.jsonl`, and then `verify feb.jsonl jan.jsonl`.

**How it showed.** The first order counted 2 transactions and no approval without a voucher. The second counted 1 and 1. That showed in 2 runs of 2, and not without `--revoke`. With a fresh export of all time as a third file, the spreadsheet once had two `sign` rows for `w-1`.

**Cause.** The ledger judged each voucher by the chain that had been read so far, while the spreadsheet went by the longest. And `--after` never asked again about a final payment.

**Fix.** A voucher's signature is still checked where it stands, and the ledger is made after the last file. It goes by the newest epoch that the files or the machine's pin show, as the clearance of an approval already did. The spreadsheet leaves out a revoked key's row if a voucher that counts says the same, and keeps any other, which may be a thief's. `--after` asks again about each payment of the export before it whose voucher's key is now revoked.

An export knows only the one before it. So payments of earlier months stay "without a voucher", which is true, until an export of all time renews them.

**Test.** `a_voucher_by_a_revoked_key_counts_in_no_order_of_the_files_and_the_next_export_renews_it` in [`audits.rs`](../../../crates/quorate/tests/vaults/audits.rs) runs the steps above on real processes. It fails with the earlier `quorate`.

**Cost.** `verify` keeps each voucher until the end, which is a few hundred bytes for each transaction.
