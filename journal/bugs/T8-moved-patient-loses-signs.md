# A patient who moved in lost their newest vital signs

**Found by.** An independent tester (a model).

**How it showed.** A phone that had been shut showed no "See now" for patients who had come to its ward, for good.

**Cause.** A tidy went by the needs at its start, and cut a chart to a summary after the server had been told what not to send. The answer then marked the chart complete.

**Fix.** A tidy asks the current list. Apart from that, the cache remembers what it claimed to have, and an answer completes a chart only if all that is still there. That also covers damage or shedding between question and answer. Abandoning the tidy at each new list could starve saving, since lists come every few seconds. At the upgrade, each full chart that leaves anything out is fetched again.

**Test.** `TestAnAnswerDoesNotCompleteAChartThatWasCutSinceItWasAskedFor` and `TestAnEarlierReleasesCacheIsLookedThroughOnce`.

**Cost.** The first start after the upgrade reads every full chart.
