# N2: A pager of 0.3.0 missed a takeover after a revocation

**Found by** a tester of the work towards 0.4.0, a model that did not write the code.

**How it showed.** The changelog's steps left watches on 0.3.0 and then had everyone revoke. Once its cursor expired, a watch by key stayed up and paged nothing.

**Cause.** 0.3.0 cannot read an epoch that lists revoked keys, and its recovery leaves that committee out in silence.

**Fix.** None is possible in a released program, and the service cannot hide a revocation from it. The upgrade now has watches replaced before anyone revokes, and says
why.

**Test.** None: it is the old program's behaviour.

**Cost.** An upgrade step.
