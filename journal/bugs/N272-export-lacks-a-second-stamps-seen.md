# N272. An export loses the dispute of an API write that was sent again to an older leader

**Found by** a review of the last fix of [K15](K15-later-write-listed-first.md). **Open.** No fix has been tried.

**It shows** if a safe API write was sent again to an older leader that had taken a later one. The site has an alert. One that imports its export has the older value current, with none.

**Cause.** The alert rests on what the server of the second stamp knew. A chart is read with its second stamps, but an export streams the history, and writes each line before it comes to them.

**What would fix it.** The view could read the pages that have second stamps of API writes first, as it does for moved entries, and a line could give their `seen`.

**Test.** `TestTheHistoryThatIsExportedKeepsTheDisputeOfAWriteThatWasSentAgain` is expected to fail.
