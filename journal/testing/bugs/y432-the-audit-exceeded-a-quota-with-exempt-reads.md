# Y432: The audit exceeded a quota with reads that may now pass it

> Fixed. It uses pages of the feed, and the rule is the same.

**Found by** the model that ran [the audit on level 9](../the-audit-on-level-9.md).

**How it showed.** In `tenants` (seed 951942), the rule of quotas broke 102 times. A node answered 31 to 41 reads of a history each second, under a quota of 20.

**Cause.** Since "Let stops pass a used-up quota", each connection may read the history ten times a second past the quota, as [the manual](../../../docs/limits.md#quotas) says. The audit had chosen that read because no removal needed it.

**Fix.** It sends a page of the feed in place of each such read, which is not exempt. The rate, the rule and its limits are the same. The audit does not check the bound of ten a second on exempt reads, since it does not record connections.

**Test.** `audit/run --shapes tenants`.
