# A TypeScript client with no rule of its own

It binds the client core as WebAssembly. What Python still judged by itself moved into the core first, so that it was not written a third time.

## The problem

Most custody backends are in TypeScript, and a page to approve on needs a client in the browser. The core had the verifier and the feed.
But Python still kept its own count of writes in doubt, its own checks of an open's reply and of a wait, and the signer's list of what was held back.

## What moved

| Rule | Was in | Now |
|---|---|---|
| Which writes are in doubt, and which are sent again | `writes.py` | The operation `submit` |
| Reading the committee just before a signer's approval leaves | `guard.py` | The same |
| Verifying notices, and offering a decision again after a thaw | `follow.py`, `guard.py` | `notices`, which checks a batch's signatures together |
| Default lives, the reply to an open with a reference, the end of a wait | `committee.py`, `items.py` | `terms`, `opened`, `find`, `ending`, `rotation` |

A task used to have one read under way. A signer's batch may span 500 committees, which Python had read on eight threads.
So a step now gives any number of requests, each with an id. Python runs a lone one on the caller's thread, and starts threads only for several.

Handles were numbers within one session. A vote from one client's inbox, sent through another client, would have been guarded by a stranger's committee.
They are now numbers within the process. That also removed the feed's own case for a pin from another client.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| The binding | Seven exports that pass text through one buffer. The module imports nothing | `wasm-bindgen`. Its program must match the crate's version, conda-forge has none, and only three functions would have used it |
| The types | Generated from the Rust types at each build, and not committed | A committed file fails CI whenever anyone adds a field. `/openapi.json` needs a running node |
| Keys | WebCrypto, which signs off the main thread | Signing in the core would put secrets in its memory, and need a source of randomness there |
| HTTP in Node.js | `undici` | The built-in `fetch` takes no authorities of its own without that package, and its errors do not say plainly whether a connection opened |
| Pins | Required. `"any"` must be spelled out, and `{genesis: undefined}` is refused | Python's optional ones. An unset variable would turn the check off |
| Outages | Streams and waits go on, and call `onOutage` | Throwing. A generator that has thrown is finished, so one shard would have ended the feed of all |
| An aborted write | `Unknown`, with its request | The signal's own error, after which the caller could only sign anew |

The module is 3.2 MB, or 0.9 MB gzipped. The trial's 250 KB had the verifier alone.
