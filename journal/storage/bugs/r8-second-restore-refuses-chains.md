# R8: A second restore from one backup refused the chains that were saved after the first

**Found by** a tester, a model that did not write the code.

**How it showed.** A restored fleet served, a committee removed a key and saved its chain, and that fleet was lost before its first backup. `--chain` and `prove` both refused the chain,
so the only way on was to close proving without it. The removed key then approved alone.

**Cause.** A chain needs a node's receipt, and nothing in a backup vouches for a stand-in.

**Fix.** `cluster restore --after FILE` names the lost fleet's `cluster.toml`, whose nodes' receipts then count for `--chain` and `prove`. The refusal advises it.
It cannot be the default: only the operator knows whether a restored fleet served or was a drill. Without it the restore refuses, and the fleet stays on hold.

**Test.** `restored_layouts::a_second_restore_from_one_backup_takes_the_chains_that_were_saved_after_the_first` failed before. The tester's script passes once it gives `--after`.
My first attempt left `prove` refusing, since the command checks the receipt too. The new `cluster.toml` now lists those keys as retired. The next tester then rekeyed the node that had given the receipt, so the lost fleet's retired keys count too.

**Cost.** One more option in that runbook.
