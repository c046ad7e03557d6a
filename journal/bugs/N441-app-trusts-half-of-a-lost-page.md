# N441. An app that had seen the start of a lost page took itself to have all of it

**Found by** a review of N315's fix, and then shown in a test of the cache.

**Cause.** One entry of a chart in a lost stretch ruled the whole stretch out. A phone that had the order, and slept before the dose, showed that dose as due with no `lost` alert.

**Fix.** It rules out only as much of the stretch as it has read.

**Test.** `TestALostPageIsRuledOutOnlyAsFarAsThePhoneHadReadIt`.

**Cost.** A phone that had a whole chart from the server, and never read the page, now doubts its orders as the server does.
