# Promise Z: a healthy fleet outlives any zone

> One function says which zones are fatal. Orders, the status and a metric all ask it, and a second order says that a fatal zone is intended.

A drill grew nine nodes in three zones by three more in one. The growth was accepted, and the status said `healthy`. Without that zone no epoch was witnessed and no order passed (Y27).
The only guard asked whether a *growth* gave a zone most of a *shard*. It knew nothing of the roster's own majority, of removals, or of the founding, and the status knew nothing of zones.

## What is fatal

A zone is fatal if the nodes that stand without it are no majority of the roster, or if it holds most of a shard. Written-off nodes count against the roster's majority, since a fleet can be healthy with some.
A change is refused if it makes a zone fatal that was not. That needs no exception for a fleet that has lost a zone: once that zone is written off the other two are fatal already, so any repair passes. The old guard had such an exception, and it let every removal through.
We thought that this replaced the old guard. Its test showed otherwise: a zone that is fatal for one shard could then be given most of every other. So that guard stays, for growths.

## How an order is signed as intended

| Option | Verdict |
|---|---|
| A flag of the command line alone | The rule would not live in the service, and members would not sign it |
| A field in the change, or a second kind of change | Changes are in the roster's history, which every client parses and hashes. Clients of 0.7.0 could no longer verify any receipt of that fleet |
| **A detached order that names the change's digest** | Chosen. It is in no history, and goes in the same file |

The change can enter at another node than its leave did, before gossip has spread that. So statuses carry the digests, and the survey that precedes every change finds them.
At first a node published that status before its replicas had heard of the orders. After a write-off they then called a shard lost for a moment, which a script of moves caught.

## One chooser

Plans, stand-ins and rebuilds each had a loop that picked the least crowded machine and zone. All three now call `Chooser`. Plans are replayed from old orders, so `take_best` keeps their exact order, which the fixtures of every release check.

A founding plan used to stand as it was, since it says where each shard began, while later plans were spread as they were read. So an uneven founding could crowd a shard until the first order, and would now never be healthy.
The two meanings are apart: `founding_replicas` is where a shard begins, and `planned` is always spread. That deleted the flag `is_founding`.

A cap of ⌈replicas/zones⌉ for each zone was proposed too, so that five zones outlive one more failure. It was not built, since the promise does not need it, and it would move shards in fleets that are sound.

## Healing under changing leaders (Y26)

Each leader counted `heal_after` from its own election. The plan was to have leaders tell followers how long each voter had been silent. That was needless: replicas already greet each other every second,
so each knows for itself. `is_alive` now reads that silence, which leaves out the node's own pauses. With `heal_after = 10s` and a new leader every 6.5 s, the dead replica stayed for all 70 s of the drill before, and is replaced after 27 s.

A drain is the opposite wish, and a third detached order. Its end is a time of day, since a wrong clock can then only move a copy.

## Shrinking (Y21)

A removed node turns clients away, and the client went on picking it while it was a shard's replica. It now passes over such nodes, and any other node forwards.
That passed the drill's script, but left released clients shut out, and under load the first second still had waits of 1 to 1.7 s, against 0.2 s before it, on a crowded machine: every request failed until the client had read a new map.
So a removed node now also serves the shards that it leads, for as long as it holds a replica. It still forwards nothing. The client's rule stays, so that it has left by the time the node is shut out.
The longest wait of the same drill then was 0.39 s, against 0.31 s before the removal, in a single run on that machine.

## Tests

`zones.rs` among the simulator's scripts draws growths, removals and deaths, gives every order as it comes, and then destroys each zone with its disks. Nothing but the service's refusals keeps that fleet in shape, and 300 seeds passed.
The main seeds give the leave whenever a change is refused, and check by their own count that none passes without it.
The drill's script looks for a line that begins with `error` or `refused`. Ours begins with `FAILED`, so it was run with that word added.
