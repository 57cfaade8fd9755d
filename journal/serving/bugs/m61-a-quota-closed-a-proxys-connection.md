# M61: one tenant's quota closed a connection that a proxy shared with another

**Found by** a model, by reading the fix of [E23](../../rules/bugs/e23-a-thief-keeps-out-his-removal.md), which caused it.

**Cause.** A connection is charged to the credential of its latest call. A tenant past its `connections` lost one of those, and every other tenant's calls on it ended too.

**Fix.** A connection that has served several credentials neither counts towards a quota nor is closed for one.

**Test.** `credentials::a_quota_of_connections_closes_none_that_a_proxy_shares_with_another_tenant`.

**Cost.** Whoever has two credentials can pass `connections`. The node's own limit still holds.

**Left.** By reading, a node that is out of connections or of buffers can still close a shared one.
