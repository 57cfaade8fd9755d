# A newcomer follows a vote and a rotation through the code

> The map named crates but no file or function, so both paths had to be found by listing files. It now gives both, and 77 comments on them were rewritten or added.

The reader was a model that had never seen the code. It started from the README and `docs/architecture.md`, and followed
a vote from `Client::vote` to its reply and outcome, and a rotation from its proposal to the reported epoch. It built
and ran nothing. By the machine's clock the reading took about a minute, in five rounds of look-ups, and the mending two
more. It read some thirty files whole, so that time says nothing of what a person would need. It read `consensus` and
`store` only at their crates' openings, and the witnesses' relay only by its modules' first lines.

| Stumble | Mend |
|---|---|
| The map began at the server, left out `client` and `node`, and ended before the reply's way back | Ten steps, with files and functions |
| A rotation had one sentence, which named neither the ledger, the publisher nor the active mark | Six steps, and the sealed case |
| The map never named sheaves, so `submit` and `handle_request` looked like a vote's path. It takes `submit_sheaves` and `handle_sheaf` | The map says so, and the comments gloss *sheaf*, *row* and *verdict* |
| *Seal* has three senses, and the glossary gives one. `leader/sealed.rs` is not about sealed rotations, though `Service` uses both senses | A table in the map, and a sentence in the modules where two meet |
| *Gate* has three senses, and "the first gate" in `shard` meant a round in `witness` | The same table. The comments now say "stored" and "active" |
| `core_loop.rs`, `node_core/mod.rs`, `core/shard/mod.rs` and `replica.rs` opened with one line and no design | Each says what its step does |
| `leader/mod.rs` did not point to `service.rs`, where the requests are | It does |
| Comments leaned on a neighbour: "The same for each row", "Those of its last term", "That of its link" | Each names its subject |
| `Intake::check`, both `dispatch`es in `core`, and `Gate::pass` had no comment | Each has one |

The crates' opening comments were the best guide, above all those of `shard` and `shard::state`.

## Left open

Only comments and docs were changed, so these names still mislead:

- `Service::seal` and `Sealed` close a batch. `ShardState::seals` reads as a getter, and appends to the ledger.
- `Gate::pass` may hold an answer. `release` means one thing each in `Service`, `Gate`, `Queue` and `ShardState`.
- `Service::handle_witnessed` gives the *active* head to a gate that calls it `witnessed`.
- `ShardState::prepare_one` takes every request but the commonest.
- `Gate`, `Leader`, `Responder` and `Tally` each name one type in `witness` and another elsewhere on the same path.

The reader also listed comments that it had not mended, in `core/host.rs` and in the witness's `leader.rs`,
`gate/marking.rs` and `respond.rs`. All have been mended since. The host now explains itself, `reply` and `pass_on`. The
witness's leader opens with its three rounds, and *absorbed*, *announced*, *bystanders* and *wave* each have a gloss.
