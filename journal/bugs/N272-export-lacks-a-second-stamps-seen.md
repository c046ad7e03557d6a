# N272. An export loses the dispute of an API write that was sent again to an older leader

**Found by** a review of the last fix of [K15](K15-later-write-listed-first.md). **Fixed.**

**It showed** if a safe API write was sent again to an older leader that had taken a later one. The site had an alert. One that imported its export had the older value current, with none.

**Cause.** The alert rests on what the server of the second stamp knew. A chart is read with its second stamps, but an export streamed the history, and wrote each line before it came to them.

**Fix.** A page's share of the history reads the pages that have its API writes' later stamps, and a line gives their `seen` as `seen_again`. An import stamps the write once, as following only what every one of its servers knew.

That was enough for a triage, but not for vitals, whose order was never doubted within one term. It now is where an API write does not name the position before its own, which a server's own stamp always does. A new term for each such line would have cost a second each, and a failover can leave hundreds.

**Tests.** `TestTheHistoryThatIsExportedKeepsTheDisputeOfAWriteThatWasSentAgain`, `TestTheDisputeOfAWriteThatWasSentAgainOutlastsMovesToOtherSites`.

**Cost.** An export reads those pages again. Imported API vitals can gain an `order` alert against a reading that is listed just before them and that their server had not known, such as one that was stamped late.
