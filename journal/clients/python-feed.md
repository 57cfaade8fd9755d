# Why Python's feed is slow at one approval to a page

> Each page waits for a linearizable read. Python's HTTP library doubled that wait, and is gone. The read stays.

## The problem

The verified feed was to be three times as fast as 0.7.0's. It [was so](speed.md) at 256 approvals to a page, and no faster at the default of one.
Promise S has the client read the committee after one payment has ended, and before the next begins. So a page costs one read, and faster verification gains nothing at small pages.

I timed that read in layers, 500 times through each of five local nodes, at a load of 46. These are the ranges of the five medians, and of the mean CPU.

| One read of a committee | µs | The client's CPU, µs |
|---|---|---|
| A bare socket | 299 to 499 | 21 to 29 |
| `http.client` | 426 to 690 | 127 to 200 |
| Our transport, on urllib3 | 634 to 903 | 332 to 410 |
| A whole page of the feed | 867 to 1,150 | 482 to 713 |

An earlier profile had put 87% of the time in that read, and we took it for the cluster's. Half of it was the client's own.

## Options

| Option | Verdict |
|---|---|
| Start the next read early, or let a read serve for a millisecond | Not built. Either would meet the aim, and [lets a payment start after a freeze](../rules/revocation.md#a-loop-that-is-safe-as-written) |
| `http.client` | It would save about half of what the next row does, and needs a pool of ours too |
| **Python's sockets and TLS, with llhttp (`httptools`) as the parser** | Chosen |
| HTTP in the Rust extension | Not built. It would change how forking, Ctrl-C and certificates behave |

`connections.py` keeps what urllib3 did for us. It checks an idle connection before it sends on it, and reads a refusal that came before the whole body was sent. `test_connections.py` has each case.
In three pairs at a load of 80, this alone took a page of one from 1,184, 1,376 and 1,371 µs to 941, 981 and 891. Its CPU fell from 497, 607 and 597 µs to 264, 278 and 272.
