# P20: A thaw whose check outlasted its terms was refused as too late

**Found by** a model tester of this release's fixes, which did not write them.

**How it showed.** With 55,000 decisions, lives of a minute and one request a second, `rotation propose --unfreeze` exited with 3 every time.

**Cause.** The terms were made before the check.

**Fix.** They are made again after it.

**Test.** None in the suite, since the history takes minutes to make.

**Left.** With `--approve`, the second check must end within the proposal's life. Where it cannot, pass `--thaw-anyway` once the first has passed.
