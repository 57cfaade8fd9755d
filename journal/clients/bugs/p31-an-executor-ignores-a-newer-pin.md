# P31: A running executor ignored its machine's newer pin

**Found by** a model tester of 0.5.0, which did not write the code.

**How it showed.** A key was revoked on the executor's machine, and the fleet then came back on older disks. Every command there exited with 7, but the running executor paid the thief.

**Cause.** It looked at the pin only if the service's epoch differed from the one in its memory.

**Fix.** It reads the pin before each read of the live epoch.

**Test.** `executor::restores::a_running_executor_heeds_a_pin_that_is_ahead_of_a_fleet_on_old_disks` failed before. The tester's script now passes.

**Cost.** One small file is read for each payment or batch. That was not measured.
