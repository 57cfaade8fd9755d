# H18: unfinished TLS handshakes passed the memory budget, and could stop a node

**Found by** a tester of the work towards 0.4.0, a model that did not write the code, on real processes.

**How it showed.** Callers with no token connect some thousand times a second, and send 60 KB of a ClientHello. With `memory_mib = 256` the node reached 600 to 960 MiB, and had thousands of sockets for its 512 places.
Under a limit of 1,024 open files its store could not open one, and the node exited.

**Cause.** A new connection took an evicted one's place at once. The evicted socket and its buffer lived until its task ran, or until the handshake threads reached it in their queue. Nothing bounded those.

**Fix.** Each socket holds a permit until it is closed. There is one for each place, and a sixteenth more. With none free the node does not accept, and callers wait in the kernel's backlog.
The peers' port already bounded its handshakes so.

**Test.** `handshakes_that_have_lost_their_places_count_until_their_sockets_are_closed` failed before the fix, with 50 sockets for 4 places.
The tester's script failed 3 runs of 3 before it, and passes 3 of 3 unchanged, with a peak of 91 MiB.

**Cost.** During such a flood an honest new connection waits in the backlog with the rest.

**Left.** An unfinished handshake may hold 64 KiB, while its place is reckoned at 32.
