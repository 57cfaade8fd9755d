# Revoked keys, and the clearance of an approval

> Every epoch lists all revoked keys, and old clients cannot pay past one.

## The problem

A review tried release 0.3.0 as an operator would in an incident. A key was stolen, signed a payment, and was removed with `key revoke`.
Four documented routes still paid it: the executor if there had been no freeze, `decision wait && pay`, the Python feed's loop, and a long-lived executor.

P4 was not at fault: the outcome must stay `approved`. But nothing else said whether to act. A rotation did not record why a key left, so one mode of one
program guessed it from a freeze, by walking the chain back to each approval's epoch.

## Where the mark lives

| Option | A verdict needs | Cost |
|---|---|---|
| Keep guessing from freezes | Every epoch since the decision opened | No freeze, no hold. Every payer must repeat the walk |
| Each rotation lists the keys that it revokes | The same walk, or a set that each shard stores | Old epochs leave memory. The set needs a place in checkpoints, and must be rebuilt after a restore, a rebuild and a rewind |
| **Each epoch lists every key ever revoked** | The captured epoch and the live one | 33 bytes a key in each later epoch |
| The same, as a hash of the set | Those two, and the set from somewhere | A second thing to fetch and to keep |

We took the third. A shard needs no new state, so restores, rebuilt shards, archived decisions and witnesses needed no code. A client needs one read.
A committee that has revoked nothing keeps its bytes, since the list hangs on a third flag beside `frozen`.

A link is invalid if it drops a key. We first thought of letting the list shrink, as the committee's own release. But any program that builds a
configuration from scratch would then drop every mark in silence. `Epoch::successor` carries the list on for the same reason.

| Case | Rule | Why |
|---|---|---|
| A key left routinely, and is found stolen later | The list may name any key without a seat | It also lets a committee bar a key before a pending proposal admits it |
| A revoked key is added again | Refused | It would make the verdict depend on when each vote was cast, which no signature shows. A new key costs nothing |
| A guardian's key | May be listed, and holds nothing | Guardians neither open nor approve |
| A recovery | Marks like any rotation, and drops none | |
| A time lock | A mark waits like any change | A mark is for ever and can hold honest payments, so a hostile majority must not have it at once. A freeze does not wait, and holds more |
| A revoked key votes later, on a decision that was open | It counts, and the approval is held | P4. The thief can so spoil open decisions, but is never paid |
| The list is full, at 1,000 | Every key without a seat counts as revoked | A hostile majority could fill it, so that its keys could not be revoked after a recovery. Refusing would block a removal |
| A restore from before the mark | It is forgotten until the epoch is proved | As for any epoch. A client with a pin refuses the rewind |

The guide of 0.3.0 taught `rotation propose --remove X --freeze`, and then a thaw. Without the old guess, that paid the thief. So the command line and Python
mark a key that leaves with or during a freeze, unless told that it is routine. Two cases that the guess covered are not marked: a removal *before* the freeze, and a key
that only loses its weight. Both need `key revoke`.

## What the service says

The clearance is a field of the tally, so votes, opens, reads, lists, the feed and the refusal of a late vote all have it. It is `clear` and not absent, so that a
node of an older release, or a page that cannot know, never reads as permission.

**The gate.** A `clear` under a thaw that the fleet has not witnessed reveals that thaw, and the thaw may yet be lost. Making every approval wait for the live epoch would
delay each committee at each routine rotation, and stop its approvals whenever the witnesses are away. So each epoch in memory remembers the ledger position of the last change to
`frozen` or to the list, and an approval waits only for that. After a checkpoint is loaded it is the epoch's own position, which errs towards waiting.

**Pages that may lag** come from a follower, or from a leader that has not checked that it still leads. They give no clearance. The other choice was a round among the replicas for
every page, which is what `may_lag` exists to save, and the executor reads the live epoch anyway. Server-sent events used to lag, and now take the round.

**The hot path.** A follower computes nothing. A leader compares two numbers and reads one flag when a decision is approved, since no epoch seats a key that it has revoked.
Votes are looked at only if the committee has revoked a key and the decision is of an older epoch, and for a page of the feed that happens on a reader's thread.
A tally still has 24 bytes. We did not time this.

## The clients of 0.3.0

We expected them to stop by themselves, since they cannot read an epoch with the new field. Only the executor did. `decision wait` and the Python client read
no epoch later than the captured one if they have verified that, and so exited 0 and paid. Each pays on a certificate or a proof, though.

| Option | Cost |
|---|---|
| Show a held approval with another outcome | Breaks P4 |
| Refuse readers that do not say they know clearances | A parameter on every such request for ever, and `curl` is refused |
| **Move the proof** | One more kind of reply |

So if a committee has revoked a key, the certificate of a held approval has a field that the old Python client refuses, and a kind of reply that the old command line
cannot read. The feed leaves out its proof, and new clients fetch the certificate. A freeze alone moves nothing, so that old clients can still show and export a frozen committee.
What remains: an old `verify --approved` on files saved earlier, and an old wait or feed during a plain freeze.

## A loop that is safe as written

A verdict is old by the time a page of 256 payments has been worked through. The Python loop of 0.3.0 had to become safe without being rewritten.

| Option | Fault |
|---|---|
| Filter each page once | A freeze does not stop the rest of the page |
| Check as the page is iterated | The documented loop makes a list first |
| Trust a read for 20 ms | A payment can start after the freeze was reported |
| **One approval to a page, with a read before it** | A round trip for each |

In three runs of `clients/python/bench/streams.py`, that gave 550 to 660 approvals a second, against 1,900 to 2,800 with 256 to a page. The nodes were a debug build
on a machine with a load of about 45 on 32 cores, so only the ratio means much. `approvals_per_page` gives the speed back to a program that starts a page's payments together.

A frozen approval must come again after the thaw, across a restart, when all that the user saves is a bookmark for each shard. Holding the bookmark back repeats other committees' payments.
Blocking lets one committee stop the rest. A second place for each committee must be compared with the first, and numbers are reused after a loss. So the bookmark lists the ids that wait.
It grows by 81 characters for each, which suits hundreds; a backlog of many thousands is for the executor. Rust's `Approvals` keeps the same list in its position.

## Checks

The history checker has its own copy of the rule, and holds each clearance to some epoch that may have been live during the request. A third of the simulator's runs revoke keys.
The bench's workloads revoke none.

The new fixture of format 3 failed the test that flips a bit in every file. The harness opened nodes with `Core::open`, where a real node uses `Opened::open` and mends
its ledger. In the two older fixtures no flip had landed on a record that is read at the start.
