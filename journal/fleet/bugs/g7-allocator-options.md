# G7: An option of the allocator was set too late

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** By reading only: the loop's heap had already read it.

**Cause.** A thread's heap reads the options once, as it is made.

**Fix.** `start_allocator` sets them all before the allocator starts.

**Test.** The record does not say whether it was seen to fail without the fix. There is no script on real processes.

- [`the_allocator_has_its_options_before_any_thread_has_a_heap`](../../../crates/quorate/tests/cluster/settings.rs)
