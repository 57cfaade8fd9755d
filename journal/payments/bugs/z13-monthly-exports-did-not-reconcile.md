# Z13: monthly exports did not reconcile

**Who found it.** A model that ran a custody desk on `6d96dea4`, with five scripts in `custody/`, in 3 runs of 3 each. Its desk had 260 rows for 231 payments.

**How it showed.** A transfer that was approved in January and paid in February had a voucher in neither export. One whose fee was raised after the export kept a hash that was never mined. `verify jan feb --csv` gave 6 rows for 3 payments. Python refused any export with a voucher. `verify` said nothing if every voucher was missing.

**The cause.** An export took an approval for the end of a decision, and asked the relay once. Its readers each handled vouchers in their own way: the totals merged them, the spreadsheet did not, and Python did not know them.

**The fix.**
- An export has the voucher of every transaction of a payment, and then a line `payment` with the relay's word for which one counts and whether it is final.
- `--after` asks again about each approval of the earlier file that has no final word, and writes a `payment` line for it even if there is no relay or no voucher. So the question travels from file to file until it is answered. A file by `6d96dea4` has no such lines, so all its approvals are asked about once more.
- `Ledger`, in the client core, verifies vouchers and merges them by reference, for the totals, the spreadsheet and Python. A final word wins in whatever order the files come.
- `verify` prints its line on payments whenever there is an approval of a vault.

**What was dropped on paper.** The plan had the certificate travel on with each unsettled payment. Its receipt may need a roster's history that the new file lacks, a restore may have taken its epoch out of the chain, and the signed list of the new period does not name it. A voucher verifies against the chain alone, so only the reference travels.

**The test.** `audits::monthly_exports_have_each_payment_once_with_the_transaction_that_was_mined` runs four months, of which one has no relay and starts from a file in the old form. Its planted bug is `export-forgets-open-payments`. Python's `test_vouchers.py` reads the export that `6d96dea4` wrote for the fixtures.

**The cost.** Each payment adds a line of about 130 bytes, and one voucher for each raise. Each unsettled one costs a question to the relay in every export. A series that never has a relay carries a line for every approval so far. Release 0.10.0 cannot read the new lines.

**What is left.** The `payment` line is not signed. It can choose only among transactions that the gate signed for that nonce, and the chain shows which was mined. A payment that an old series had already passed over is in none of its files, so it takes one export with `--since`.
