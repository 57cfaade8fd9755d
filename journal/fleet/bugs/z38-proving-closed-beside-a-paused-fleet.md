# Z38: proving closed beside a paused fleet

**Found by** a model that tried the known suspects of 0.10.0 (K16) on real processes, in 3 runs of 3.

**How it showed.** The old fleet was paused by a signal while the restored one closed proving. It then went on. The two served rival epochs 2, and each approved the same reference.

**Cause.** The probe had one timeout for the connection and the handshake together, and took any timeout for a machine that is gone. But a paused node's kernel still takes the call.

**Fix.** The two are timed apart. A call that is taken and then gets no answer refuses the order, and `restore --close-proving` too. A call that is refused, or that another program answers or closes, clears the address as before.

**Left.** A machine that is suspended, or cut off, looks exactly like one that has burnt, and a restore exists for the second. So does a second restore of the backup at addresses that nobody lists. To refuse on silence would let no fleet close after the loss of its machines.
The restored fleet cannot fence the old one either, since they share nothing that the old one must consult. So closing stays the fleet committee's word for those cases.

**Cost.** A program that holds an old peer port and says nothing for five seconds must be stopped, or its port made to refuse calls, until proving is closed.

**Test.** `proving_does_not_close_beside_a_fleet_that_is_only_paused`, for the order and the restore's option. The planted bug is `a-paused-fleet-is-off`.
