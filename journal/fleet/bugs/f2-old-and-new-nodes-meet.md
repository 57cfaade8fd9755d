# F2: Nodes of commit 1b36d3dd and new ones accepted each other

**Found by** a model tester, which did not write the code.

**How it showed.** A rolling restart looked healthy. At the first checkpoint the minority exited, and was told to empty its disks.

**Cause.** Frames, commands and checkpoints had changed, and the peer protocol's version had not. It is [F1](../../storage/bugs/f1-checkpoints-of-format-4.md)'s mistake.

**Fix.** The protocol has version 5.

**Test.** `a_node_of_an_earlier_release_is_refused_whichever_end_calls` fails if version 4 is spoken again. No test notices a frame that changes under one version. In the tester's script the first new node and its peers
now refuse each other, name both versions, and stay up. The script then waits for that node, so we stopped it there.

**Cost.** The upgrade takes an outage.
