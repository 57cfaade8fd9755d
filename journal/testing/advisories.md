# Security advisories

> The locked dependencies, checked against known advisories.

## At 0.9.0

The newest database that we could get is still `4aa6f0f06`. At `948f1f38`, the lock files had gained only `tinyvec` and `unicode-normalization` since 0.8.0, and no advisory names either. `cargo audit` was not run again, nor were `npm audit` and `pip-audit`.

## At 0.8.0

`cargo audit` 0.22.1 ran on all four lock files, against the [RustSec database](https://github.com/rustsec/advisory-db) at commit `4aa6f0f06` of 2027-01-01, which has 1,729 advisories.

| Lock file | Found | Done |
|---|---|---|
| `clients/python` | RUSTSEC-2026-0176 and 0177, in pyo3 0.27.2. The extension uses neither its iterators nor its closures | Moved to 0.29.3, with no change of source |
| The workspace and both clients | RUSTSEC-2026-0542, a warning that humantime is unmaintained | Kept |
| `measure/roofline` | Nothing | |

humantime parses every duration that users write. The advisory names no fault in it, and suggests jiff. A different parser could give `6months` another length or refuse it, and that may be a retention or a recovery delay.
So the change needs a comparison of both parsers first, and was not made for a warning.

A second run at `db03f51b`, with the same database, found only that warning.

Not checked: later advisories, yanked crates, and `fuzz/`, which has no lock file. `npm audit` and `pip-audit` were tried, but neither could reach its database, so **the Node.js and Python dependencies are unchecked.**

## At 0.1.0

No advisory applied. That was checked against commit `bf5c0d2` of 2026-08-21, by a script that compares versions and not by `cargo audit`.
Of its 1,205 advisories on crates, 84 named a crate in the lock file. Each of those was withdrawn, or listed our version as patched or unaffected. The same held for `fuzz/`, as it resolved on that day.
