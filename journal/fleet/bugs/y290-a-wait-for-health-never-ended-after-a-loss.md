# Y290: after a loss of history, the wait for a healthy fleet never ended

**Found by** a model that read the fix of [Z37](../../storage/bugs/z37-commands-said-more-than-they-had-checked.md), which makes a fleet with lost history need attention.

**How it showed.** With no retention, `fleet status --healthy --wait 1h` waited for the whole hour and then failed, as it did for every other trouble. The manual's steps for an upgrade, a removal and a recovery all end with that command.

**Cause.** One verdict stood for two things: that the fleet can lose a node, and that it has lost nothing. Only the first can be waited for.

**Fix.** The status has both, as `healthy` and `healthy_but_for_loss`. The wait ends with the second. The command then fails at once and names the loss, unless it is given `--accept-loss`. It cannot know whether its operator has seen the loss, and to pass in silence would bring Z37 back.

**Tests.** `two_entries_with_no_good_copy_stop_no_backup_and_no_reader_once_every_disk_is_replaced` runs both forms on real processes.

**Cost.** The word is not stored, so it covers a second loss too. A check that runs unattended should not give it.
