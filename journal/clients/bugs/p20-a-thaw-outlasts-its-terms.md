# P20: A thaw whose check outlasted its terms was refused as too late

**Found by** a model tester of this release's fixes, which did not write them.

**How it showed.** With 55,000 decisions, lives of a minute and one request a second, `rotation propose --unfreeze` exited with 3 every time.

**Cause.** The terms were made before the check.

**Fix.** They are made again after it. The tester's script still failed while the [second check](p18-a-thaw-is-checked-too-early.md) read the whole history too, so that reads only what is new.

**Test.** `executor::rates::a_thaws_life_begins_after_its_check` slows the check by a rate, and fails without the fix. The tester's script now passes.
