# Y147: a sound drill with a shelf needed attention

A model found this while testing the fix of Z39. It was a regression from 0.10.0, and was not released.

**How it showed.** After two windows and a minute, `fleet status --healthy` failed on a drill with nothing wrong, in 2 runs of 2. It said that history was lost or at risk.

**Cause.** A drill shares its stores with the live fleet, so it makes no packs and its logs only grow. The note on a log that spans more than two windows did not allow for that.

**Fix.** A node that may be a drill notes no overrun. The minute begins once proving is closed. It costs nothing.

**Test.** `a_drill_is_not_blamed_for_a_log_that_it_may_not_shelve`, in the simulator.
