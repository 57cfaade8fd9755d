# A delivery that was cut short could not be finished

**Found by** a tester of 0.8.0, a model that did not write the code, by reading.

**How it showed.** If `deploy/helm/deliver` ended after a pod had received its directory, and before the copy was removed, every later run failed at that pod. The other pods stayed empty, and the copy of the keys stayed.

**Cause.** A volume takes its node only once, and the script could not tell its own delivery from another.

**Fix.** It first asks the running node's container whether the volume holds that key. It also renames a copy before it removes it, so no half of one is ever offered.

**Cost.** One more call for each pod.

**Test.** `deploy/helm/check.py` keeps the first pod's copy for the second run.
