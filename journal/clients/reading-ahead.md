# A long-lived executor reads ahead

It reads the live epoch of as many committees at once as its program takes lines during one read.

## The problem

Each payment needs a read of its committee's live epoch, and a long-lived program gets a line only when it reads for one. The executor did these in turn: probe the program, read, write the line.
So all committees together got one payment for each round trip. 30 ms from the nodes, that was slower than starting a program for each payment.

## Options

| Option | Verdict |
|---|---|
| One read for several of a committee's payments | That is `--batches`. A freeze would no longer stop all but one |
| A fixed number of reads at once | Not built. A slow program would let all but one answer go stale, so each payment would cost that many reads of the credential's rate |
| Let an answer wait for the whole second that the docs allow | Not built. It keeps the promise, but a payment that begins 0.9 s after a freeze would be usual and no longer rare |
| Reads at once = the last read's time ÷ the program's last time to want a line | Chosen |

An answer waits for at most one more read's time and 10 ms, and never past a second from its request. Reads begin only while the program is reading. When an answer's turn comes, the lane checks its orders and its shard's generation again.
A program that is slower than the network has one read at a time, as before.

With answers kept for ever, 300 random seeds still passed. So one test pauses the program while reads are on their way, and freezes every committee meanwhile.

## Numbers

A backlog of 449 payments in 20 committees, with 30 ms added to every reply. These are single runs of a debug build on a busy machine, so only their ratio means much.

| | A program for each payment | `--long-lived` |
|---|---|---|
| Before | 85 a second | 28 |
| After | 103 | 289 |

One committee still gets one payment for each round trip, since its next read must follow its last payment.
