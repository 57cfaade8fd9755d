# The page and a token that cannot read a pin

> The list of what waits asks for an attestation of its pins, only to learn whether the token may read them all.

An inbox stream leaves out what its credential may not read, and says nothing. So the page said "Nothing waits for you" during a takeover of such a committee (V5). The test in `page-faults.test.js` showed that before the fix.

| Option | Why not, or why |
|---|---|
| The stream names what it leaves out | It would tell a tenant of other tenants' committees |
| Read each pin | One request for each pin, on each visit |
| Ask for an attestation | Chosen. One request covers 200 pins, and is refused as `forbidden` if any is out of scope |

The page asks once a minute, and does not call its list empty before the first answer. It ignores the signature, since a server that hides a refusal could as well hide an item. The warning names only the first such committee. A node of 0.9.0 has no attestations, so it gives no warning.
