# An app listed one phone's writes out of order

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** A nurse triaged green in an outage, restarted her phone, and triaged red. An app that had the red's stamp and not the green's showed green, with no alert. On another ward's chart, an app listed shock before the same phone's earlier, normal signs.

**Cause.** Across two boots, a stamped record always came before an unstamped one. And the entries that a summary's order named were shuffled among their own slots, across those that it left out.

**Fix.** `record/boots.go` orders two boots by their link, by what each author had seen, by the phone's own outbox, and only then by the clock. If only a doubtful clock could tell, neither replaces the other, so a triage is disputed and the more urgent shows. Each phone's boots are woven before other phones' records are. In `chartcache`, an entry that the order leaves out stays after all that was before it, and before its boot's later writes.

**Test.** `TestAPhonesWritesKeepTheirOrderAcrossBootsStampedOrNot` and `TestASummarysOrderKeepsEachPhonesOwn`. The tester's two scripts depend on timing: each failed one run of two before the fix, and passed two of two after it.

**Cost.** Until a server's order comes, two boots with no link on the chart can still be misordered by a clock that was wrong and that nothing marks as doubtful.
