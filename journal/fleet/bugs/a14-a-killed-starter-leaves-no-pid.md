# A14: A killed `cluster up` left a node that no command could find

**Found by** a tester, a model that did not write the code, which killed `cluster grow` at a random time. Every later `cluster up` said "cannot lock", and `cluster down` exited with 0 while the node ran on.

**Cause.** The starter wrote the pid after the spawn. Killed between the two, it left a file that was locked and empty.

**Fix.** The node writes its own pid there too, as its first step. Both write the same bytes at the same place, so their order does not matter.

**Test.** `processes::a_node_whose_starter_died_before_it_wrote_the_pid_is_found` takes back the starter's write, and fails if the node is not told of the file. The tester's script, which aims a real signal, now passes.

**Cost.** None.
