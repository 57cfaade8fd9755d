# T19: `--allow-gaps` passed every later gap

Found by a tester, a model that did not write the code.

**How it showed.** An executor that was started with the option passed a new gap too, and stayed healthy. A held approval that a restore had lost was never named, and could not be released.

**Cause.** The option was a mode of the whole run. Nothing looked at a held approval again.

**Fix.** It needs `--once`, since a supervisor would give it again at each restart. Within that run, a gap that reaches past where the shard's feed first ended, or is of another generation, ends the leave.
The run first fetches each held approval, and names and drops those that are gone.

**A wrong guess.** `requires = "once"` seemed enough, but clap waives it beside `--listen`, which conflicts with `--once`. The tester's script showed that, by exiting with 6 at the new gap where 2 was expected.

**Tests.** `a_leave_to_pass_gaps_does_not_cover_one_that_opens_during_the_run`, not run on the old code, and `a_leave_to_pass_gaps_is_for_one_run_and_names_a_held_approval_that_is_gone`, which failed on it at the usage check.
Both scripts failed before, and pass.

**Cost.** A command line with the option and no `--once` is refused. A page that spans old and new outcomes may need a second run.

**Left.** What a committee has queued or left in the feed, and passes the retention during that one run, is passed too, with a `GAP` line.
