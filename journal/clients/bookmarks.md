# What a client stores, and what a file can prove

> A bookmark names its network, shard and scope, and has a checksum.

## Bookmarks

A bookmark was four numbers. One flipped bit, another shard's bookmark, or one run under a narrower credential skipped approvals for good, with no gap.

Clients of 0.2.0 parse the text strictly, and that decided the form.

| Option | Why not |
|---|---|
| Hide a tag in the spare bits of the term or the time | It would protect old clients too, but a term is derived from the clock, and has no spare bits |
| A new kind of gap | Old clients fail on it, and `--allow-gaps` would pass it |
| **A fifth part: network, shard, scope and a checksum** | Chosen. JSON always has it, since no old reader of JSON parses it. gRPC gives it in a second field |

The scope is named only where it cuts the selection. So a credential that gains an unrelated prefix disturbs no reader, and a caller may still change its own selection.
A wider scope is refused like a narrower one, since what it adds before the bookmark would never come.

A watch's cursor is two numbers in the API, with no room for a name. So each page gives its scope's fingerprint, and a saved position keeps that, its network and a checksum.
Key files keep their standard forms, with no checksum: a damaged one is a key that sits in no committee.

## The completeness of an export

`verify` said "complete" of an export from which a payment had been cut. A receipt could cover completeness only if one node read the whole period and signed its digest, or if every
page of the history were signed and kept in the export. That is a new signed format and a disk scan on request, for what is still one node's word. So `verify` now calls it a claim.
For the same reason `verify --at` says that a later epoch may be missing: nothing signed says how long the last one stayed live.

## Epochs with no time

Release 0.1.0 recorded none, and `show --at` refused them all. Naming the last such epoch for any date would be wrong for old dates. But a proposal's signed terms bound its activation,
a certificate shows that its epoch was live, and the upgrade is the first restart in a shard's gaps. The answer is given where these leave one epoch, and the range is named where they do not.
