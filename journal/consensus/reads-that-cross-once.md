# A read that crosses once

> A design, which is not built: the voter that forwards a read counts as having answered its round, so a read from a second region takes one round trip and needs no lease.

## The problem

A client in region B reads from the leader A1, which must then ask B whether it still leads. With 70 ms between them that takes 142 ms. The floor is 70.

## The design

1. A sure voter that follows A1 forwards the read straight to it, and adds its term as it is after the read came. Each new try takes the term anew. That is a new kind of call, so it needs a level.
2. If that is A1's term, A1 counts that voter as having answered the read's round. It begins the round as ever, and needs only its neighbour A2 for three of five. A batch keeps such a backer only if all its reads have the same one.
3. If A2 is down, the forwarding voter first asks its own neighbour, and sends both words.
4. Clients send reads to the nearest voter, and no longer to the leader. A signed read is made of ordinary reads at the node where it enters, so it follows.

A round shows only that each of a quorum was sure, and in the leader's term, at some moment after the read began. The forward shows the same of its sender. We expect 72 ms from B, and 142 from a third region that now takes 213.

| Other option | Verdict |
|---|---|
| A lease | Rejected. A suspended leader would show an old epoch, or clear a frozen payment |
| The follower asks for the leader's index, and answers from its own state | It crosses as often, and followers apply in strides |

## Attacks

They are the author's own. Nobody else has attacked it yet.

| Attack | Answer |
|---|---|
| The forward is delayed for an hour | Harmless. The read began before the word was given, and takes effect between the two |
| A1 or the voter was restored with its memory | An answer to a round is safe from that only because frames between two nodes are numbered. So a relayed or detoured read has no backer, and the neighbour's word in step 3 needs its own numbering, as a vote has that is passed on |
| The word is taken for a reading of the voter's clock | It is none. No write, and no refusal of a write, may use it |
| The voters change meanwhile | The backer counts only under the leader's present membership, as an answer does |
| The read still waits for the end of the log, which under load is a crossing away | The study proposed to answer from the applied state. That is too little, since followers reveal stable entries that the leader may not have applied. It must wait for what was *stable* when the read came. Reads then need a lane beside the queue of barriers, and one that depends on an expiry in the log must still wait for it |

## Why it is not built

It needs changes in the router, the leader's barriers and the routing of three clients, and none of them gains anything alone. Reads from the leading region already cross once.
