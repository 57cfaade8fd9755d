# M53: a watch with a pager ended at a loss

**Found by** a model that read which tests had been weakened for 0.8.0. One had come to expect the exit, and started the watch again by hand.

**How it showed.** Under `quorate watch -- PAGER`, the disks were rolled back. The watch paged the gap, and exited with 6. A takeover that began afterwards paged nobody until someone started the watch again, which broke promise L.

**Cause.** The exit code was the one way to tell a script of a gap. A pager has no need of it, since it gets the gap as an alarm, which is kept until it is taken.

**Fix.** A watch with a program or a webhook delivers the gap, and goes on. One that has neither, or that has `--count`, still exits with 6, since a script reads its code.

**Cost.** A supervisor that learnt of gaps from a pager's exit must take them from the pager.

**Test.** `alarms::a_running_pager_gets_a_loss_and_then_the_takeover_that_follows_it` failed with "the watch has ended". One older test relied on that exit to end its run, and now passes `--count`, with the same assertions.
