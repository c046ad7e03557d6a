# N1135 to N1137: what the fixes of N1082, N1083 and N1130 left

**Found by** an independent tester (a model), on the real programs, trying to break those fixes.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| N1135, a regression | A hub that had been off came back, and a visitor's given dose went from doubted to plainly due. | It had stored her word from before her app restarted. Of two boots' words, the last to arrive counted. | Every boot's visits count, until another word names that boot as an earlier one. |
| N1136 | A dose that was saved 8 s before the server died was plainly due beside an app that showed it. | Only its keepers named it, and they were off. | Every holder names such records, unless there are over 256. |
| N1137 | Among apps alone, a visitor that was shut left its chart in doubt. | By reading: a hub passed on a change of visits only when asked, and could be gone by then. | It passes one on at once, its own included. |

**The mistake in N1135.** Words were stored without asking what an old one would displace. Boots are numbered at random, and a clock or a count can go back with a backup, so neither was used to order them.

**Tests.** `TestABootsVisitsEndOnlyOnTheWordOfOneThatFollowedIt` and `TestAnyPhoneThatHoldsALastDoseSpeaksOfIt`. For N1137, `TestAHubPassesOnAVisitAtOnce`.

**Cost.** A word grows by up to 16 bytes. After four restarts unheard, an old visit lasts its full time. Above about ten writes a second, N1136 remains if all three keepers are off, and that case of its test is expected to fail. Lifting the bound was not tried: by arithmetic it adds about 2 MB of air just as an outage begins.

**The rest of N1136.** The bound spared the air because every holder would name the same records. A hub now says which positions have been searched, and a phone names only the rest. So the bound is gone, and the busy case of the test passes.
