# Causes that seeds found, and that are not fully mended

Seeds shift with every commit, so each is named with its own. Those below pass with their fixes. What is left of each kind comes from reading, and has no script.

| Commit | Seed | Mended | Left |
|---|---|---|---|
| 5033a8f | 331921 | A serving leader that is cut from most of the fleet hands over | One that is still sweeping or establishing its ballot does not. Nor does one whose only fit heirs have all tried within the last minute |
| 5033a8f | 331921 | | A node that cannot hear the leader sends only streams round by a follower. For other requests the client must try another node |
| 5033a8f | 330877 | No handover to a stand-in for a dead preferred leader | A return to the preferred leader while another voter is down costs as much |
| 5033a8f | 354379 | The simulator's links ignored the nodes that a machine remembers, so a sweep waited for a newcomer that it could not call. Real links use that record | The simulator still does not keep out, as real nodes do, a removed node that an old disk lists |
