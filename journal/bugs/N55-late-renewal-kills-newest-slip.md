# N55. A late, older renewal killed the newest slip in its name

**Found by** an independent tester (a model), from the code. Another model made it show. B6's fix caused it.

**Cause.** A slip lived while its name had had no more renewals than when it was made. They were counted, and not ordered.

**Fix.** A renewal and a slip each have a term and, where two clocks agreed on it, a time. A renewal that is earlier by both does not count against the slip. Any other still ends it.

**Not chosen.** Terms alone. While two servers lead, the older can make the newer renewal, and the slip that it was meant to end would live. The second test shows that.

**Tests.** `TestALateOlderRenewalLeavesTheNewestSlip`, `TestANewerRenewalOnAnOlderLeaderEndsASlip`.

**Cost.** One more field of the roster, and a small record for each slip. Clocks agree to within two minutes, so of two slips that two leaders make in one name within minutes of each other, the earlier can be the one that lives. So it can where a server and its phones are all slow together. It still works only once, and dies when a phone joins in its name.
