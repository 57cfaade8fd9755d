# Clients that outlive new values

> A client is lenient about what it is told, and strict about what it signs.

## The problem

Release 0.2.0 added the outcome `interrupted` and safeguards, and its changelog said that clients of 0.1.0 go on working. Nobody had run one. A list with one such
item failed whole. Worse, protobuf drops a field that it does not know, so the old command line showed a proposal's new safeguards as "no change".

Those are two faults. A client must be lenient about what it is told, and strict about what it signs.

## Noticing a field that was dropped

JSON shows an unknown field. Protobuf, as `prost` decodes it, does not.

| Option | Verdict |
|---|---|
| Encode it again, and compare lengths | Some encoders write defaults out, so a sound request would look new |
| A wrapper that watches the tags of each signed message | Seven messages declared by hand, and it would refuse a harmless unsigned field |
| **The node states the epoch's hash, and the client compares it, as it does a proposal's id** | Chosen. Any signed field changes the hash, so a later release has nothing to remember. It costs 34 bytes an epoch |

## What to do with such an item

| Option | Verdict |
|---|---|
| Keep it, with a mark | Every place that shows, compares or signs an epoch must check the mark, and one that forgets shows "no change" |
| **Leave it out, and say so** | Chosen. An `Epoch` is whole or does not exist. The command line asks once, after any command, so `key revoke` cannot report success over a committee that it could not read |

The price is that a Rust program must call `take_left_out`, as it must look at `unreachable`.

The feed is the exception, because a reader passes each ending once. None is left out there. An approval whose proof is too new does not verify, which holds
only its committee in the executor, and is a gap in Python. A signer that cannot read a notice may have missed a freeze, so it stops trusting the epoch that it was last told.

## The last release

A mock can only guess at the future, so `.ci/old-clients` also builds the last release from the history and runs its clients against today's nodes. It fails if the clone lacks that commit: a check that
skips itself would be the same untested sentence again.
