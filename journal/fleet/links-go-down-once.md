# Links go down once

> A storm on 3,000 nodes sent each link five times to each node, because every answer to lateness sent its links again. A relay now leaves out the links that it has spread before, and an origin hands its wave straight to the collector.

## The problem

In `storm.toml`, 1,000 committees rotate within two seconds. On 100 machines that held writes for 16 to 22 s, and [three guesses](slow-turns.md#two-wrong-guesses) at the cause were wrong. Nodes now count their messages and their calls by kind, and one run with those counters settled it.

| Kind | GB | Messages for each node | Calls in the fleet |
|---|---:|---:|---:|
| Waves that store records | **38.3** | 799 | 310 |
| Fetched pieces | 0.9 | 17 | 163, for the fetches |
| Reports | 0.4 | 2,611 | 0 |
| Marks and announcements | 0.4 | 1,096 | 185 |
| Waves of fallback reads | 0.05 | 375 | 55 |
| The witnesses' pings | 0.005 | 349 | 800 |
| The router's probes, and other routing | 0.03 | 756 | **111,323** |

A link of that workload has a little over 2 KB, so one copy for each node is about 7 GB. The rest was repetition, and it was in the waves themselves.
**Two of the suspects were wrong.** Fetches were 2% of the bytes. The relay made about 1% of the new connections, which came from the router's probes of silent shards.

The machines were 80% busy and lost 12% to their hosts, and commits took 4 s. Only 371 seals were timed, for 1,000 rotations.

## The avalanche

Five things each sent all of a gate's links down a whole subtree again. Each is set off by lateness, and makes more.

| What | After how long | To how many of 3,000 |
|---|---|---:|
| A node on the way up stood in for the collector, with every wave that it had passed up | 100 ms of silence | All |
| A relay replaced a branch's node | 400 ms | Up to 375 |
| The origin tried again | 3.3 s | All whose block was incomplete |
| A new leader published what the old one had | An election | All |
| A fallback read wrote back what was not yet witnessed | 900 ms of a mute shard | All |

The collector sends each link 26 times, so it is the first node to be late. In memory, slow lines alone start the avalanche, with no noise at all.

## Options

| Option | Verdict |
|---|---|
| Longer timeouts in a storm | Not built. A dead collector would cost seconds, and elections and reads would still repeat links |
| Every repetition goes without links, and nodes fetch | Not built. A relay that is really dead would make its block fetch, level by level |
| Remember what each peer was sent | Not built. A stand-in's tree uses other links |
| A relay holds its wave until it has the records | Not built. One stuck disk would then hide a block |
| **A relay leaves out the links that it has spread before** | Chosen (`relay/handed.rs`). It needs no new message, and it treats all five causes alike. A mistaken stand-in costs one node's branches, and not a subtree |
| **A wave that the collector has acknowledged stays with it until it is suspected** | Chosen |
| **The origin hands its wave to the collector itself** | Chosen. It deletes the hops on the way up. A mark had to pass up to nine single nodes and come back through them, and any one could stall it |
| **A fetch that fails asks neighbours before strangers** | Chosen. Without it the first change made several times the connections, since a child may ask a parent that is still fetching |
| Fetches wait for late waves, and early offers are kept | Designed and attacked, but not built. Pieces are now 2 to 12% of the bytes, and it needed three new rules |

Another model attacked the design on paper, and found no wrong acknowledgement but three stalls. So a stand-in is always handed the whole offer, the root of a later try leaves nothing out, and a relay leaves out only what its own copy holds.

## What each gains

These are 520 witnesses in memory with 50 shards, for one seed. Each of 300 rotations in two seconds has a link of 2 KB and a seal. A host does nothing else while it moves bytes, and machines of ten nodes are stopped at random.
The commit "Try four cures of a storm's avalanche" has the switches and the program. A cell has the KB that a node sends, the p99 of a bystander's wait for the mark in ms, and the time in ms from the last rotation until all have passed.

| Lines, and stolen time | Before | Links once, and near fetches | And acknowledged waves stay | And straight to the collector |
|---|---|---|---|---|
| 20 MB/s, none | 861; 65; 145 | 861; 65; 145 | 861; 65; 145 | 857; **45**; 130 |
| 20 MB/s, 10% in spells of up to 600 ms | 1,063; 543; 1,038 | 922; 289; 580 | 931; 632; 1,328 | 936; 583; 766 |
| 20 MB/s, 30% in spells of up to 300 ms | 1,214; 713; 1,789 | **885**; 1,003; 2,552 | 840; 780; 2,072 | 853; **499**; **1,003** |
| 5 MB/s, none | 1,069; 556; 757 | **856**; 433; 628 | 817; 460; 678 | 809; 434; **321** |
| 5 MB/s, 30% in spells of up to 600 ms | 1,088; 1,847; 3,740 | 908; 1,776; 4,648 | 863; 1,707; 3,855 | 863; 1,406; 2,736 |

So the first change saves the bytes, and the last saves the waits. The waits of single seeds are noisy. The second change saves a fifth to a third of the small messages where it matters, and its effect on waits is within that noise.
With half of the time stolen in spells of up to 1.5 s and 500 rotations, a node sent 2,513 KB before and 1,434 after the first change, against 1,281 in a quiet fleet.

**The first direct design had each origin stand in for a late collector.** On slow lines a node then got 550 packets in place of 165. Later waves now go to the next of four collectors, which gave 192.

The test `lateness.rs` adds elections and fallback reads, on 200 nodes. Its worst case sent 2.44 times the bytes of a quiet storm before, and sends 1.08 times now.

**On real processes** the storm ran on 150 nodes in eight shards, on twelve cores of a machine that other work had loaded four to ten times over. Waves and pieces came to 6.4 KB for each node and executed rotation before, and to 3.2 KB after. The second build also has other changes of this release, so its waits say nothing of this one.

## What a link costs a witness

A witness checks no signature. It decodes the link, which hashes its epoch, encodes it once for the ledger's hash and once for the disk, and hashes each key for its index.
In the stacks of twelve real witnesses, storing took about 19 µs for each link, of which the index took 7 and the hash 6, and decoding took 12. **A first estimate of 10 µs in all was wrong:** it came from a flat profile by leaf.
No part is over a quarter, so we left it alone. On the 100 shared machines a witness spent about 190 ms in user space on the storm, which is five times those figures. That is not explained, since that run's profile missed the storm. Cold caches and first touches of memory are guesses.

By calculation, a link of that workload has 0.9 KB of signatures, which nothing can shorten, and 0.2 KB of hashes and terms. To send only what an epoch changes, with seats in place of the approvers' keys, would save under half of its bytes. Each witness would then read the parent link from its disk. That is not built.

## A dead zone

The loss of a zone seemed to hold the gate for 4.4 s, which is a wave's second try. That figure was interpolated in a histogram with no bucket between 1 and 5 s, and the run's longest rotation took 1.9 s.
Among 3,000 witnesses in memory, the rotations after a fifth fell silent took at most 726 ms, against 84. Each leader's tree pays one timeout. After the zone's return they took at most 158. So nothing was changed for it.

## Seals behind a slow gate

A leader began no seal once its gate had been silent for half a second. In a large storm that was most of the time, so the rotating committees' opens waited for both synced waves. The rule protected nothing, since a seal is bounded by its ten seconds whenever it begins. It is deleted.

## Turns that grow

On those machines a wake with a sync costs a witness about a millisecond, so forty turns cost about as much as the links themselves. The collector now times its synced waves, and makes its turns two or four times as long while a wave takes that many usual turns.
A turn grows to at most a millisecond for each twelve nodes, so a fleet of under 1,152 is unchanged. Fixed long turns had [cost every rotation 130 ms](seals.md#simulated), also on quiet machines.

These are 200 seals in two seconds, in memory. A cell has a node's packets and syncs, and the ms from the last rotation until all have passed.

| Nodes, shards, and the delay of a step | Usual turns | Turns that grow |
|---|---|---|
| 1,152, 20, 2 ms | 189; 50; 119 | The same |
| 1,152, 20, 16 ms | 147; 43; 622 | 133; 35; 686 |
| 2,400, 50, 24 ms | 185; 46; 549 | 148; 30; 533 |

## A window at the collector

The second run on 100 machines had all of the above. It sent 9.7 GB in waves, in place of 38.3, and 992 rotations were sealed. The rotations' p99 fell from 12.1 s to 5.1, and the writes' from 14.1 to 3.6.
But the machines were still full for five and a half seconds, at about 11 core-seconds each, and the replicas' batches queued for 3 s behind the witnesses. Two seconds of such a storm are simply more than those machines can do in two seconds. So it must wait somewhere else.

| Option | Verdict |
|---|---|
| A lower priority for nodes with no replica | Not built. A process cannot take its priority back without privileges, and any node may be given a replica |
| Each witness rests when it has waited for a core | Not built. Its pongs and the marks would be late too |
| Each leader limits its own gates | Not built. A leader cannot know how many others are storming |
| A fixed rate at the collector | Not built. It would be tuned to one kind of machine |
| **The collector keeps a window of links on their way** | Chosen (`relay/window.rs`). A majority's answer frees the room, so the fleet sets the rate |

The window applies from 1,152 nodes on. It needed three more rules. The collector repeats its word while a wave is queued, or the origin would try again down its own tree. A storm's credit counts links, since its waves become few. And nodes leave out gossip for up to five seconds, which would spread the queued links from their replicas.

These are 1,152 witnesses in memory, with 50 shards and 1,000 links in two seconds. Each 30 share 25 MB/s, which makes the storm about as long as the real one. A machine's backlog is what a replica there would wait for at each hop.

| Window, in links of 2 KB | The storm takes, s | Backlog in ms: median; p90; p99 | KB for each node |
|---|---:|---|---:|
| None | 7.2 | 32; 420; 803 | 2,247 |
| 64 | 7.0 | 16; 129; 328 | 2,161 |
| 32 | 7.2 | 8; 58; 142 | 2,120 |
| 16 | 8.3 | 3; 26; 56 | 2,109 |

We took 51 of those links, which is about 32 of the workload's. With lines sixteen times as quick, a window of 64 cost a storm of 500 links no time at all.

**The first window could hold a wave for good.** The witnesses' seeds found it. Readers had written back under an old ballot and given up, those waves had each held the window for half a second, and the collector's word kept the live leader from trying again. A repeated link now takes no room, and no wave waits over eight seconds.

Leaving out gossip in every storm, with no window, saved 4% of the bytes and no time. So it is only for fleets that have the window.

## Costs

- The collector has a connection to each leader, where it had only its 26 neighbours, and it sends each leader its reports. That is 50 more connections for 50 shards, and 600 for 600. A leader's first wave after a quiet minute pays for a call.
- A collector that dies just after it has acknowledged a wave is replaced for that wave after 400 ms, and not after 100.
- A node that missed a wave, and whose relay did not, fetches the link when the wave is repeated. That is one more round trip.
- While the fleet is out of reach, a routine rotation that passes now leaves its committee under the old epoch for up to ten seconds. That used to hold only for rotations from the first half second.
- During an upgrade, a new node that an old one hands a climbing wave becomes its collector. Waves are then gathered less well.
- From 1,152 nodes on, a storm passes at most about 32 links in the time of one wave. That is some 650 a second on quiet machines, and by calculation 150 across regions. A shard's expiries wait behind its own queued links, for up to eight seconds at each gate. Its freezes [no longer do](bugs/y280-three-waits-at-the-collectors-window.md).
