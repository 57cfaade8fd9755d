# What Python still repeated, and why it has not halved

> The package lost its copies of the safety rules, and 299 lines. It has 3,886 since its own connections came, and half of 0.7.0's is 2,674.

## The problem

The aim was half of 0.7.0's 5,348 lines, which is 2,674. After the move to [the core](client-core.md) it had 4,069. I read all of it, and TypeScript's client, beside the Rust.

| Rule of the review's table | Found in Python or TypeScript |
|---|---|
| Where a reader began; resuming a watch; when a signer abstains; checking a thaw | No copy |
| Paying after a thaw | No copy. The second was [the executor's](one-rule-for-a-thaw.md) |
| Whether a refusal is final | Both listed HTTP's own refusals, knew that `not_admitted` leaves no doubt, and chose which failure to report. That is now `surface/attempts.rs`, which they call only after a failure |

TypeScript still parses cluster and token files itself. Each client has its own test of whether an address is loopback, and both HTTP clients follow the roster.

## What went

These are net lines of Python, and the split within a file is approximate.

| Python's code | Deleted, since Rust had it | Moved into the core |
|---|---:|---:|
| Key files, token files, TOML, and hiding a misplaced secret | 152 | |
| Softening a newer release's answers | 89 | |
| A history's dates and gaps | 20 | 10 |
| The verdict on a failed request, which TypeScript had too | | 21 |
| The check for a key that returns, which the command line had too | | 5 |
| Others | 2 | |

The core and the binding grew by about 260 lines for this, so the project as a whole is barely smaller. The gain is that the copies had differed:

- Python could not read an OpenSSH key under 3DES or ChaCha20. It no longer needs `bcrypt` or `tomli`.
- The command line could not read a P-256 scalar that was written with a sign byte. Python's test found that at once.
- TypeScript did not check a proposal for a returning key, and its `status` passed on an unknown clearance as it came.
- Python's history was a generator, so after one page had failed it seemed to have ended. It now asks for that page again.

Python has lost one thing that the manual never promised. It read SEC1 under OpenSSL's old encryption, and now gives the command that converts such a file.

## What remains

These are the 3,770 lines that were left by this change.

| Part | Lines | Why it stays |
|---|---:|---|
| Typed values, exceptions and exports | 1,395 | They are the API. Users compare, replace and pickle them, and the type checker reads them |
| The methods of `Client`, `Committee`, items and signers | 1,047 | Most are a signature, a docstring and one call |
| Driving the core: its tasks, feeds, watches, lists and batches | 799 | Threads, and the types of the core's answers |
| HTTP, failover and racing addresses | 400 | The core does no I/O |
| `verify_audit` | 129 | Rust's reader of exports needs the gRPC client and the pins on disk. This one checks only the order of lines, and hands each proof to the core |

The first two rows alone are 2,442 lines, so the aim cannot be met by deleting logic. I built none of these:

| Way | It would save | Why not |
|---|---:|---|
| Generate the types from the Rust schemas, as TypeScript does | About 450 | The installed package would be as long, and the methods and docstrings would need a second home |
| HTTP in the extension | About 450 | That is moving and not deleting. Forking, Ctrl-C and the system's OpenSSL work today because the sockets are Python's |
| Make the roster's history an opaque value | 70 | It would lose its types |
