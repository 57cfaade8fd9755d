# Security advisories

> The locked dependencies, checked against known advisories.

## At 0.10.0

Checked on 2027-01-10, at `75fd819c`. No vulnerability was found, and no dependency was changed. **The Rust crates are checked, the Python packages only against advisories up to October 2024, and the Node.js packages not at all.**

### Rust

`cargo audit` 0.22.1 ran on all four lock files. The newest database that we could get is still `4aa6f0f06` of 2027-01-01. The workspace has grown from 491 crates to 559 since 0.9.0, among them alloy, cryptoki and object_store.

| Lock file | Crates | Vulnerabilities | Warnings |
|---|---|---|---|
| The workspace | 559 | None | chrono, humantime |
| `clients/python` | 196 | None | humantime |
| `clients/typescript` | 159 | None | humantime |
| `measure/roofline` | 129 | None | None |

Both warnings say that a crate is unmaintained. Neither names a fault or a patched version.

| Warning | Does shipped code reach it? | Done |
|---|---|---|
| RUSTSEC-2026-0543, chrono 0.4.46, which is new | Yes, in the `quorate` binary, and only through object_store. That crate uses it to date its requests to a bucket and to parse the dates in the answers | Kept, since only object_store can replace it |
| RUSTSEC-2026-0542, humantime 2.4.0 | Yes, in the binary and both clients. It parses the durations that users write | Kept, for the reason given under 0.8.0 |

None of the 533 locked versions from crates.io is marked as yanked in cargo's cached copy of the index.

### Python

`pip-audit` could not get the data of any of the seven packages in `audit/requirements.txt`. It skipped them all and still printed "No known vulnerabilities found", so read its list of skipped packages before you believe that line.

The newest copy of the [PyPA database](https://github.com/pypa/advisory-database) that we could get is `3ccb6125` of 2024-10-10. A script compared its version ranges with what pip resolved on the day, for Python 3.11 on Linux.

| Packages | Count | Advisories that apply |
|---|---|---|
| The client's dependencies: cryptography 51.0.1, httptools 0.9.0, msgspec 0.23.0, cffi 2.1.1 and pycparser 3.13 | 5 | None |
| `audit/requirements.txt`, with what it pulls in | 39 | None |
| maturin, PyYAML and the client's `dev` extra, with what they pull in | 39 | None |

This is weak evidence, because the database lacks the last 27 months. The client also has no lock file, and accepts versions as old as cryptography 43, which were not checked.

### Not checked

- Neither `package-lock.json` was checked. The registry refused `npm audit` with status 405, and GitHub's advisory database was too large for us to get. The TypeScript client locks 201 packages, and its users run five of them: eventsource-parser 3.1.2, p-limit 7.3.3, smol-toml 1.9.1, undici 7.30.5 and yocto-queue 1.2.2. The console's 100 packages are all development tools.
- RustSec advisories after 2027-01-01 are missing.
- `fuzz/` has no lock file, and is not shipped.
- C code that a crate bundles, such as SQLite and mimalloc, is covered only where RustSec has an advisory on that crate.

Someone who can reach the databases should run `npm audit` in `clients/typescript` and `pip-audit` on the installed Python client first, since those cover what users run.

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
