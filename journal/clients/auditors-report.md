# The auditor's report: many committees, the time of each vote, and a spreadsheet

> The time of a vote is read from the log entry that holds its signature, and the certificate's receipt covers it. The CSV is made only from verified proofs.

## The problem

An audit of 200 vaults took 200 exports, with payloads in hex and no time of approval. The shard kept only when a decision opened.

## Where the time comes from

| Option | Cost | Verdict |
|---|---|---|
| Store the time of the ending in each decision | A new kind of archive record, and room in a structure of exactly three cache lines. Older decisions have none, and nothing signs it | Not built |
| Store a time with each vote | A few bytes for each of 700,000 votes a second | Not built |
| Read it from the log | None until it is asked for. A certificate already reads the entry of each vote, and every release's entries carry a time | Chosen |

The times come only on request, since readers of earlier releases refuse an unknown field. They extend the one receipt's message. A chain's times have a receipt of their own, but here that would double the costliest part of an export.
The hash names each voter, or swapping two approvals would swap their times.

A vote's time is no earlier than the vote before it, or than the open. An entry that a new leader makes before it has heard the clocks has no time of its own, and its votes get the time of the committed log, which is early by up to the failover.

## Many committees

The file is the old format, once for each committee, which `verify` and `backup restore --chain` already read. 64 sections are read at once, and wait for their turn in memory or in a temporary file.
One committee's export reads the feed, which passes over its whole shard. Among many, a committee whose history fits one page fetches its certificates one by one instead.
On a busy machine, 4,001 committees with 29,698 decisions took 27 s the first time, when each was pinned. A second export took 17 s with its verification and 460,000 rows of CSV.
The logic moved from the command line to the crate `export`.

## The spreadsheet

It is a second pass over the verified files, because the last file may revoke a key that signed in the first. One row for each signature can be filtered by member, key or time, which a list of approvers in one cell cannot.

An apostrophe before `=`, `+`, `-` and `@` is the usual advice, and is not enough. A reference of `007` or `SEPT2` becomes a number or a date, so every cell that does not start with an ordinary word gets one.
Where the list separator is a semicolon, Excel starts a new cell at one even inside our quotes, so a semicolon before a sign is written as an escape. We tested the text of the cells, and no spreadsheet program.
