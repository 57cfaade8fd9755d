# B21: a fresh request was refused as `past_retention`

**Found by** a tester, a model that did not write the code, on real processes. It has two halves.

## After a restart, under a retention of two minutes or less

**How it showed.** An open that was signed a second before a restart of the shard, and never sent, was refused as `past_retention`. It should read `interrupted`.

**Cause.** A short retention drops items whose submit-by time is still ahead, and relies on the spent ids to tell them from requests that never ran. A new generation cleared those ids.

**Fix.** The spent ids outlast a new generation, and the state names the generations that they cover. An id that they cover and lack is never past the retention. They are still cleared
when the time is set back, since they may then lie a year ahead, and they cover no generation that an earlier release ended. There a young id can still read `past_retention`, which errs towards "may have run".

**Other ways.** Making short retentions wait for the submit-by time, as long ones do, also works. It keeps history for up to a day, and six scripts and several process tests rest on prompt dropping.
An earlier try at keeping the ids failed seeds with acknowledged items read as lost. Two things could do that, and are handled here: a proposal of an old generation must be spent as it is archived, and the ids must not be trusted for a generation in which they were cleared.

**Test.** `a_restart_under_a_short_retention_tells_what_was_dropped_from_what_never_ran`, in the simulator, which failed before.

**Cost.** A checkpoint holds two bytes more for each generation.

## An open that meets a decision just as that is dropped

**Cause.** The leader finds the reference taken, and logs the open as turned away. It read the holder again to answer, and a trim could come between. The open was then spent, and got `past_retention`.

**Fix.** The open takes the decision that it met along, from the screen or from memory, and is answered with that if the archive no longer has it. A copy that is sent again after the drop, as across a failover, still gets `past_retention`, as any retry does then.

**Other ways.** Holding the trim back while such opens are under way lets one client stop all deletion. Delaying it only moves the race, since screening reads the same files.

**Test.** `an_open_is_answered_though_the_holder_of_its_reference_is_just_being_dropped`, in the simulator, which failed before.

**Cost.** A waiting request is eight bytes larger, and a duplicate holds a copy of one decision until it is answered.
