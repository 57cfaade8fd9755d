# P33: `--max-life 1ms` left a committee unable to rotate or freeze

**Found by** a model tester of 0.5.0, which did not write the code.

**How it showed.** A quorum set the longest life to 1 ms, with no warning. Every later proposal was refused as too late.

**Cause.** That life also bounds proposals, and had no floor.

**Fix.** The command line sets no life under a minute, by option or by file. That is the floor of the fleet's own limit.

**Test.** `commands::no_epoch_is_made_whose_lives_are_too_short_to_rotate_again` failed before. The tester's script now passes.

**Cost.** None.

**Left.** The service and the libraries still take any life above 0, if a quorum signs it. A floor there would also refuse the freeze of a committee that has such a life today.
