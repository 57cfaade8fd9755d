# E45: a raised quota of foundings still refused

**Found by** a model tester of 0.8.0, which did not write the code, on real processes.

**How it showed.** A tenant had used its `foundings_per_day = 2`. The operator raised that to 100 and sent SIGHUP, and the tenant's third founding was refused.

**Cause.** A rate keeps its debt as a time, and an account outlives a reload. So 2 of 2 became 100 of 100.

**Fix.** The debt is scaled by the old limit over the new one, which also holds a lowered quota to what was used. To reset it would give a fresh burst at each reload. It costs nothing. The debt of `requests_per_s` lasts two seconds at most, and is left alone.

**Test.** `quotas::a_changed_quota_of_foundings_counts_those_that_were_made`.
