# A node's keys reach its pod once

> The chart's pods wait for a machine's directory on their volumes, as machines wait for `scp`. Nothing is kept in a Secret.

| Option | Verdict |
|---|---|
| A Secret with every node's files | Whoever reads it holds every key. And a pod that lost its volume would get the marks of a first start again, so half a fleet could begin anew and empty |
| The same, with a value that is true only for the founding | It is safe only if somebody remembers to turn it off |
| Pods that make their own keys, and a job that founds | It needs rights on the API server, and a second path for growing and reviving |
| **Deliver each directory to its volume, once** | Chosen. Founding, growing and reviving all write such directories already |

A lost volume so loses its key, and the cure is a [revival](revival.md). The sets are updated `OnDelete`, since Kubernetes would roll one pod of each zone at a time, which can be most of a shard.
A required anti-affinity makes each pod a machine, so the roster needs no label for that.

No container engine was at hand. `deploy/helm/check.py` runs the rendered commands and probes as processes instead, and the manual says what that leaves out.
