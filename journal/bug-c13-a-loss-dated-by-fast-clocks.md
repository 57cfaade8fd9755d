# C13: A loss that fast clocks have dated refuses later exports (open)

**Found by** a tester, a model that did not write the code.

**How it shows.** A backup is taken while all clocks are 400 days fast, and restored under right ones. An export of the last second then exits with 3, naming a loss that ends in 400 days.

**Cause.** `Recovery::add_gap` orders the two ends of a gap, so one from the log's false time to the present becomes one from the present to the false time. Setting the time back leaves it. No fix has been tried.

**Test.** `no_loss_reaches_into_the_future_after_a_backup_under_fast_clocks` is expected to fail.
