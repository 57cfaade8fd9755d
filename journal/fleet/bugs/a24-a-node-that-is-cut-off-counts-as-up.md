# A24: A node that was cut off from every peer counted as up

**Found by** a tester, a model that did not write the code, on 0.6.0.

**How it showed.** One node of five lost its peer links, while clients still reached it. `fleet status --healthy` passed in 2 of 15 tries. With another node down, `can-stop` let a third go, and foundings and rotations then waited for witnesses. Nothing was lost.

**Cause.** If the first node that `Client::fleet` asks misses others, it asks a second and joins their reports. So when the first was the one cut off, its own report joined the majority's.

**Fix.** The two views are joined only if some node reported to both. Otherwise the better one stands alone.

**Test.** `a_node_that_is_cut_off_from_its_peers_is_down_even_if_it_is_asked_first` failed before. The tester's two scripts, on processes, pass with the fix.

**Cost.** None measured. A node that hears nobody in time, and that the second node does not hear either, is now shown as down.
