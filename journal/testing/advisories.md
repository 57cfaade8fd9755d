# Security advisories, at 0.1.0

> The dependencies of 0.1.0, checked against known advisories.

No advisory applied to the `Cargo.lock` of 0.1.0, be it for a vulnerability, unsoundness or an unmaintained crate. That was checked on
2027-01-05 against the [RustSec database](https://github.com/rustsec/advisory-db) at commit `bf5c0d2` of 2026-08-21, by a
script that compares versions and not by `cargo audit`. Of its 1,205 advisories on crates, 84 name a crate in the lock file. Each of
those is withdrawn, or lists our version as patched or unaffected. The same holds for `fuzz/`, as it resolved on that day.

Not checked: later advisories, yanked crates, and the dependencies of the Python client, of `audit/` and of the console's tools.
