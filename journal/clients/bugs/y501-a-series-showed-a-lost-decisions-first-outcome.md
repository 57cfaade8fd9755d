# Y501: a series of exports showed a lost decision's first outcome

> Mended.

**Found by** the model that made the last check before the release, on real processes, in 2 runs of 2.

**How it showed.** An open decision lost its payload, and one export listed it without proof. It was then approved, and the next export listed that. The spreadsheet of both files said `open` or `approved`, by their order. If an earlier export had the open certificate, the approval showed nowhere. `verify` also counted each such decision once for each file.

**Cause.** The first listing without proof won, and any certificate hid them all, even an open one.

**Fix.** The listing that says most gets the row, unless a certificate says as much. So those rows wait until all files are read, and decisions are counted by id.

**Test.** `a_series_of_exports_shows_how_a_decision_without_proof_has_ended`. **Cost.** The rows of decisions without proof now come last.
