# Causes that seeds found, and that are not fully mended

Seeds shift with every commit, so each is named with its own. Those in the first table pass with their fixes. What is left of each kind comes from reading, and has no script.

| Commit | Seed | Mended | Left |
|---|---|---|---|
| 5033a8f | 331921 | A serving leader that is cut from most of the fleet hands over | One that is still sweeping or establishing its ballot does not. Nor does one whose only fit heirs have all tried within the last minute |
| 5033a8f | 331921 | | A node that cannot hear the leader sends only streams round by a follower. For other requests the client must try another node |
| 5033a8f | 330877 | No handover to a stand-in for a dead preferred leader | A return to the preferred leader while another voter is down costs as much |
| 5033a8f | 354379 | The simulator's links ignored the nodes that a machine remembers, so a sweep waited for a newcomer that it could not call. Real links use that record | The simulator still does not keep out, as real nodes do, a removed node that an old disk lists |

## The last sweep

At 4127890, 28 of the 100,100 seeds from 400000 failed. Later commits have not been swept.

| Message | Seeds | State |
|---|---|---|
| `was Some(Approved) in the backup`, a wrong answer | 419162, 441586 | Mended, as below |
| `has served nothing` | 401820, 405423, 407271, 420643, 433424, 471877, 480927, 481514, 484430, 495818 | Open |
| `slow after` a fault of one node | 400465, 406646, 419433, 452146, 458168, 473609, 483398, 486660, 492247 | Open |
| `the cluster did not answer what was sent` | 402036, 425375, 443518, 450702, 483758 | Open |
| `the cluster did not serve again` | 451513, 498575 | Open |

### A backup of a history that was not yet written

In both seeds, a wiped node was chosen for a backup just as it finished copying a shard's history. The store counts a group as whole once
the last step is staged, and a backup copies only what is written. For one write, the node offered files that still lacked the history, and the restored fleet had none of it.
Logging both views at the backup showed it: nothing left to copy in memory, and not whole in the files.

A node now offers the shard only once that step is durable. Applied at 4127890, that passes both seeds, and a script fails without it.
By reading, the real command could meet the same race. It would have reported the missing history, and now tries again.

We did not make readiness or reads wait for that write, since a full disk would then hold up answers that the node has. So a node can still call itself ready one write early.
