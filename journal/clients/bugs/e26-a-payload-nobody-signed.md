# E26: `verifyCertificate` gave a payload that nobody signed

**Found by** a tester, a model that did not write the code.

**How it showed.** Whoever carried a true certificate put `0x` before its payload. TypeScript called it approved, and its `payload` had one more byte at the front, so that a binary amount of 400 read as 102,417.
The command line showed the true payload of the same file, and Python refused it.

**Cause.** The text was read twice. The core verified its own reading, in which `const_hex` takes off a `0x`. The binding threw that away, and built the result from `JSON.parse` and a decoder of hex that checks nothing.
Every other spelling that the core takes reached the caller raw as well: a key in upper case, which escapes a comparison with a list of barred keys, and an outcome of `{"approved": null}`.

**Fix.** `verify_saved` returns the certificate that it verified, with the unsigned `roster` and `clearance` that the file had, and the binding no longer parses the text. A payload with `0x` is also refused everywhere, as its schema always said.

**Options.** Refusing `0x` alone is one line, but leaves the other spellings, and the next one that serde learns. Checking the text in TypeScript would have made a third parser.

**Cost.** The HTTP API and `quorate verify` refuse a payload with `0x`, which they took against their documents. Nothing stored changes, since logs hold bytes.

**Left as it is.** A field that a certificate's text has twice counts by its last value in the core. The caller is given that same value, and it is the one that was verified.

**Tests.** The rows about `proof.json` in [the table of odd inputs](../../../clients/tables/inputs.json), and "a verified certificate has the core's spelling" in [input.test.js](../../../clients/typescript/test/input.test.js).
That test and two rows, `0x` and the outcome, failed on the client of 0.8.0.
