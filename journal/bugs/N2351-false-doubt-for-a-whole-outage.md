# An app that had every dose doubted them for a whole outage

**Found by** an independent tester (a model), on real processes. It failed the independent check's promise 12.

**It showed** when a server died soon after a rebuild. An app that was in touch with hubs, and showed every record, said that it had only part of the chart, and called no dose due until a server was back.

**Cause.** A phone is sent its share of the newest runs ahead of its sync. So it had the stamp of a chart's fifth entry, and the fourth only as a post. The skipped number counted as a missing entry, and with no server no stamp ever comes.

**A wrong guess** was that the chart was behind its list. In all 236 traces of the doubt it was not. But that can happen too, after a long outage: an outline shows that the posts are all the care that the list names, and the server dies before it sends their stamps.

**Fix.** Numbers beyond the list's are no sign of a lack if the chart has as many unstamped records that were written before its newest stamp. And with no server a dose is doubted only if the chart may lack care, which is already the rule with one.

**Tests.** `TestANumberThatIsSkippedForAPostBreaksNoChart`, `TestAnAppThatLacksOnlyStampsAndNotesDoubtsNoDoseInTheNextOutage`.

**What is left.** If the skipped entry was never posted to this app, as a note on a chart that nobody has open may not be, the doubt stays. The app cannot tell it from a dose.
