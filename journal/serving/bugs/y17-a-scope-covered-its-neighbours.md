# Y17: A credential for `treasury` also read `treasury2`

**Found by** a tester, a model that did not write the code.

**Cause.** Every entry of a scope was a prefix, so nothing could name one committee. `read = ["fleet"]` likewise read `fleet-payroll`.

**Fix.** A plain name is that committee alone, for reading, writing and founding, and in lists, inboxes and feeds. A prefix ends in `*` or in a separator.

| Option | Why not |
|---|---|
| A new spelling for one committee | The spelling that people try first would still leak |
| Only `*` makes a prefix | The manual's own `acme-` would cover nothing after the upgrade, with no error |
| A name covers what follows it after a separator | `treasury` would read `treasury-cold` |

A scope that has narrowed gets another fingerprint, so an executor under it stops and does not skip in silence. A prefix keeps its fingerprint.

`--prefix` and the feed's `prefix` stay plain prefixes. They say what they are, `--committee` stands beside them, and they select only within the credential's scope.

**Test.** `a_scope_that_names_a_committee_covers_none_of_its_neighbours`, in [`secrets.rs`](../../../crates/quorate/tests/users/secrets.rs). It failed without the fix.
