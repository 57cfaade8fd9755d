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

## On a quiet machine

These are three runs of `measure/clients.py`, with the clients in turn and a new cluster for each, on a quiet 32-core machine without IFMA.
The Python code is that of `f9c10a60`, and the nodes are those of `0be558f1`. The committee is 3 of 5, with payloads of 100 bytes. Each cell has the three rates per second.

| Python's feed, to a page | 0.7.0 | On urllib3 | Now | Now ÷ 0.7.0 |
|---|---|---|---|---|
| 1 | 695; 670; 643 | 774; 776; 667 | 1,122; 968; 1,094 | **1.4 to 1.7** |
| 4 | 1,604; 1,467; 1,534 | 2,701; 2,720; 2,231 | 3,438; 3,088; 3,068 | 2.0 to 2.1 |
| 16 | 2,496; 2,595; 2,449 | 7,988; 6,811; 5,613 | 8,508; 8,018; 6,597 | 2.7 to 3.4 |
| 256 | 3,045; 3,696; 2,847 | 15,078; 13,225; 11,990 | 15,399; 14,939; 12,162 | 4.0 to 5.1 |

At the default, an approval costs 264 to 315 µs of CPU, against 1,097 to 1,202 in 0.7.0.

**The aim is missed at the default, and no client could meet it on these nodes.** Three times 0.7.0's rate leaves 480 to 518 µs for an approval.
A bare socket that parses and verifies nothing took 459 to 529 µs for the read at the shard's leader, and 573 to 799 at the other nodes. Rust's own client reaches only 1.8 to 2.1 times.
More needs a read that is faster in the service.

One gain is left in the client. Python stays with one node, which forwards the read. With `via` set to the leader, a page took 665 to 819 µs, against 925 to 1,242 elsewhere.
I did not build that routing. It would give about twice 0.7.0's rate, and needs failover for each shard, since a client may reach only some of the nodes.

| The other steps, small | Python 0.7.0 | Python | Rust | TypeScript |
|---|---|---|---|---|
| Opens in turn | 131; 131; 131 | 131; 131; 130 | 417; 443; 338 | 126; 127; 125 |
| Votes in turn | 399; 364; 312 | 416; 452; 481 | 598; 648; 457 | 301; 283; 266 |
| Opens in bulk | 10,783; 8,849; 7,202 | 9,352; 9,298; 9,939 | 32,229; 34,556; 22,633 | 5,499; 4,419; 5,310 |
| Votes in bulk | 11,462; 11,900; 9,540 | 10,870; 9,802; 10,813 | 37,511; 41,479; 29,753 | 13,012; 11,163; 12,953 |
| The inbox | 9,967; 7,948; 9,414 | 28,388; 22,981; 28,584 | 101,179; 90,929; 76,882 | 13,545; 10,555; 12,669 |
| The feed, 1 to a page | Above | Above | 1,278; 1,388; 1,263 | 628; 699; 627 |
| The feed, 256 to a page | Above | Above | | 3,478; 2,867; 3,497 |

| 21 of 31, with 16 KiB | Python 0.7.0 | Python | Rust | TypeScript |
|---|---|---|---|---|
| Opens in turn | 131; 131; 130 | 131; 131; 131 | 356; 297; 291 | 113; 125; 116 |
| Votes in turn | 402; 339; 328 | 474; 478; 368 | 591; 532; 508 | 308; 311; 291 |
| Opens in bulk | 1,754; 1,540; 1,481 | 1,387; 1,259; 1,060 | 4,604; 4,612; 4,195 | 473; 523; 434 |
| Votes in bulk | 11,404; 8,825; 9,513 | 11,794; 10,445; 8,343 | 40,933; 39,493; 28,149 | 12,149; 12,255; 8,378 |
| The inbox | 2,384; 2,352; 2,258 | 2,194; 2,084; 1,585 | 8,755; 8,395; 7,369 | 1,278; 1,206; 728 |
| The feed, 1 to a page | 323; 311; 314 | 657; 635; 510 | 1,091; 1,106; 874 | 248; 236; 195 |
| The feed, 4 to a page | 493; 483; 424 | 1,338; 1,244; 1,027 | | 352; 317; 270 |
| The feed, 16 to a page | 534; 532; 500 | 1,827; 1,956; 1,438 | | 384; 357; 295 |
| The feed, 256 to a page | 585; 554; 503 | 1,598; 1,633; 1,392 | | 399; 380; 329 |

Two gaps are open:

- With large payloads, Python's bulk opens are 18 to 28% slower than 0.7.0's, and its inbox 8 to 30%. My guess is the hex that passes through the core and back.
- Opens in turn take 7.6 ms through every HTTP client, whatever its CPU. Each is a read and a write. On a busy machine, a read that followed a write took 2 to 3 ms, and one among reads under 1. So both may be waiting for the nodes' group commit. I did not trace that.
