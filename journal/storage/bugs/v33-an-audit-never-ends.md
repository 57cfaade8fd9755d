# V33: the audit of a copy that its shard has left never ends

> Fixed. The audit now reads such a copy to its end, and begins anew if that end is overwritten.

**Found by** the simulator's seed 2000103027. Seed 336 later met it on an unfinished build, so any change of timing could have failed the fixed seeds.

**How it showed.** A ready node kept the file `log/unvetted`, and so checked its whole log again at each start. No entry was withheld.

**Cause.** The audit read only applied entries, and waited for the rest. A former replica may rightly keep its copy, for example while most voters lack the history. It has no leader, so it never applies its last entries.

**Fix.** Once a replica seems retired, and has applied all that it knows to be stable, the audit reads its tail too. The audit's rules hold for any log, committed or not. It notes the last entry that it so read, and is dropped and begun anew if the log no longer has that entry.

**The cure that we did not take** was to stop at what is applied. That would have removed the marker while the tail was unread, and the shard may take the replica back and apply it.

**Tests,** in `last_copy.rs` of the simulator's scripts:

- `the_audit_of_a_replica_that_the_shard_has_left_ends_while_that_is_kept` fails without the fix.
- `an_audit_does_not_doubt_the_entries_that_have_replaced_a_tail` fails if the audit is not begun anew: the node then calls sound entries damaged.

Neither seed was played again, since other changes have reshuffled them, and no real process was run.

**Cost.** A retired copy's tail is read once. If the shard takes it back and overwrites that tail, its log is audited once more.
