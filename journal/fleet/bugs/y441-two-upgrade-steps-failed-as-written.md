# Y441 and Y442: two upgrade steps failed as they were written

> Both are mended, and no release has them.

**Found by** a model tester who followed the manual from 0.10.0, on real processes and with Helm.

**Y441, the gate's rotation.** The manual had the new key run `key replace` first. That proposes nothing, since a voter must propose a swap before the new key consents. The quorum's proposal then lacked one consent, and no time lock began. With `--revoke`, that order also froze a vault that has no time lock. The project's tests pass all keys in one command, so they missed it. The manual now gives the order, for the way back too.

**Y442, the chart.** `helm upgrade --reuse-values` takes the old chart's defaults, which have no `shelf`, so the templates failed on a nil pointer. Nothing was changed. The templates now do without those values, and the chart's check renders them so. The chart's version had not been raised either.
