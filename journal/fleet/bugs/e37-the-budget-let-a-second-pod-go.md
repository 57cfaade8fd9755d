# E37: the chart's budget let a second pod go

**Found by** a tester of 0.8.0, a model that did not write the code, on a real API server and controller manager of Kubernetes.

**How it showed.** In three zones of one pod, a pod was evicted and could not be made anew for a few seconds. The eviction of a second was granted, and the fleet stopped.

**Cause.** The budget said `maxUnavailable: 1` over one StatefulSet for each zone. Kubernetes adds up the sizes of only those sets that have a pod just now, so it expected two pods.

**Fix.** The budget says `minAvailable`, as the number of nodes less one. That does not depend on which pods exist.

**Cost.** While the values name more pods than are ready, as during a growth, no pod can be evicted.

**Test.** `deploy/helm/check.py` requires that form of the rendered budget. It has no API server, so it does not try an eviction.
