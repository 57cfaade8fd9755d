# Alarms, and revoking a seat that is yet to come

> A wait that begins is an alarm, in a list of its own.

## The problem

A time lock is worth only as much as the chance that a member hears of it. Release 0.2.0 sent no event when a wait began. We had reasoned that the proposal's opening was
an event, at least one delay earlier. Played as an operator, that failed: two members saw the opening, rejected it, and believed it dead. Three others approved it later, and
the watch, the stream and `committee show` said nothing. A recovery looked like any other proposal.

## The form on the wire

Clients of 0.2.0 had to keep working, so we first read what they do with something new.

| Form | A client of 0.2.0 |
|---|---|
| A new kind of change, outcome or notice | Over gRPC it fails the whole page or stream, and the Python watch fails its page too. It would ask for the same page for ever |
| The same, only for those who ask | Works. But a plain `curl` of the events would stay silent by default |
| The `open` event again, with one more field | Python drops it. The command line prints a second opening, against the promise of each event once |
| **A second list in the page, `alarms`, whose events have their own cursors** | Ignores it, and sees an empty page |

A stream needed nothing new. Its notices may repeat, and a proposal's notice already shows its lock, so each alarm sends that again.

The second list had a price that we missed at first. The leader held a long poll until `events` had something, so an alarm that came alone woke the poll, was judged no news, and was
passed over for good. Every test had an opening in the same page. A test of something else, with one lone veto, found it.

An alarm takes a number in the shard's events, and that count is part of the state that replicas compare. So entries of the old format raise none when they are replayed.

A watch whose cursor has expired works out alarms from the proposal's lock, and remembers which it has told. Several vetoes then come as one.

## Finding what waits

The list of what is pending mixes proposals with decisions, so behind 100,000 open decisions a takeover took 100 pages to find. Proposals now have a list of their own. It scans
the shard's proposals and no decision. For browsers, the node merges the lists of all shards. We did not put alarms in the nodes' status reports, which are gathered already:
those need the right to read the fleet, and a tenant should see its own committees only.

The metrics carry the committee's name. One count for the network would keep an alert firing through a routine delay of two days, and hide a second takeover behind it.

## Getting it to a person

The guide first piped the watch into `curl`. The watch saves its position once it has printed, so an alarm that was still in the pipe died with it. A shell loop over a copy of the
state file would be safe, but nobody would type it right. So the watch runs the program itself, and saves afterwards.

The console's banner reads by itself, so a page that fails cannot hold it back. It drops an alarm only after a read that reached every shard; until then it says when it last saw it.
It takes one page of 200. Anyone who may found committees can fill that page, so it then also asks for the alarms of the committee on show.

## Revoking

`key revoke` listed the committees that hold the key, and exited with 0 while another was about to add it. The thief had only to consent. It now lists the proposals first and the
committees second, so one that executes in between is found as one or the other. After signing it lists both again, and the exit code follows what is left, whatever the votes returned.

| Proposal | What stops it |
|---|---|
| Has to wait | Vetoes |
| Lacks members' approvals | Rejections |
| Lacks only the stolen key's consent | Its proposer's withdrawal, or any other rotation. Votes are final, so those who approved cannot reject |

We chose not to freeze a committee for the last case, since it does not hold the key and nobody asked for its payments to stop. Nor do we veto a waiting rotation that merely
keeps the key: it may be wanted. Both are named, and fail the command.

## The veto of a 2-of-3

Two members can evict the third over that member's veto. We looked for a safer default and found none: to the service, that is the very same act as removing a stolen key, and a veto of 1 would
let the thief stay for ever. So the default stays, and every review of such an epoch says that the outvoted members are too few to veto.
