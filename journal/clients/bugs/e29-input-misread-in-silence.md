# E29: Input was misread in silence

**Found by** two testers, models that did not write the code.

**How it showed.** In TypeScript, `rotation_delay_ms: NaN` founded a committee with no time lock. Bookmarks in a `Map` were ignored, so three approvals were given twice.
A line `distrusted_keys` at the end of `cluster.toml` was dropped, and a stolen node's receipt counted. An empty `ca.pem` made the client trust all of Node's authorities, and send its token to another server.

**Cause.** In each case something that the client could not represent became "not given". `JSON.stringify` writes `NaN` as `null` and a `Map` as `{}`. The check of the cluster file did not look at a node's other fields, and TOML gives a last line to the last node. Node.js takes `ca: ""` for no setting.

**The same mistake elsewhere.** These were found by reading, and then shown by the tests.

| Where | What was taken for "not given" |
|---|---|
| TypeScript | `Infinity`, a function, an invalid `Date`, a `Promise` that was not awaited, and changes in a `Map` |
| TypeScript | A misspelt option. `feed({ bookmarks })` paid everything again, and a cluster with `distrustedKeys` distrusted nobody |
| TypeScript | An empty `gateway` or `key`, and the first of two pins with one name. Half of a surrogate pair in a payload was signed as U+FFFD |
| TypeScript and Python | `ca_file = ""` and `token_file = ""`. A feed's `shards` that was empty, or named a shard that is not there |
| The command line | `token = ""`, which the table of odd inputs found |
| Python | `NaN` in `Config.changed`, since msgspec writes it as `null` too |

**Fix.** One encoder, in `input.ts`, writes all that goes to the core, and refuses what JSON would change. Calls with options of their own refuse unknown ones. A cluster object is checked as a file is, whoever made it. The core reads the file of pins, and checks a feed's shards for both languages.

**What the first fix missed.** It took an instance of a caller's class for a plain object. But JSON and a spread see only an object's own fields, so `class Invoice { get reference() }` opened with no reference, and was approved twice. A genesis that was `undefined` left its committee unpinned in the same way. Two testers found both, each without the other. An object with a field that is inherited or not enumerable is now refused, and so is that pin. Methods are still fine.

**Options.** Converting a `Map` would have been friendlier, but each conversion is another guess at what was meant. The cluster file could be checked in Rust, but serde's errors quote values, and the file may hold a token.
Calls that take only `signal` and `onOutage` still take other fields, since programs pass one object of options to several calls, and a misspelling there changes no answer.

**Cost.** A program that passes a field which a call does not have now gets `Invalid`, also if it shares a feed's options with an inbox. The page itself did that once, and so did the test of the vectors, whose cluster had no addresses.
The encoder calls a function for each value, where `JSON.stringify` ran alone. That was not measured.

**Tests.** [input.test.js](../../../clients/typescript/test/input.test.js), of which every case failed on the client of 0.8.0, and [test_tables.py](../../../clients/python/tests/test_tables.py). [The table of odd inputs](../../../clients/tables/README.md) runs against the command line, Python and TypeScript.
