# N315. Until a gap was written off, an order whose dose was in it was still due on the boards

**Found by** a review of N236's fix, in the code.

**Cause.** The fold doubted orders only for positions that were written off.

**Fix.** A dose that an index names on the chart, and whose body is missing, counts as a loss from the start. The alert goes when the dose comes.
While the site has `gaps`, so do the positions that nothing names and that may be the chart's. The server sends those in each `Chart`, and the app asks once for the charts that have
something due. It passes over a stretch of which it holds an entry of that chart, or every ward that still has its doses would lose its due times.

**Not chosen.** Doubting unnamed positions while the site is `rebuilding`. That would raise `lost` across the site at every rebuild. The boards say then that records are being gathered.

**Tests.** `TestAnOrderWhoseDoseIsMissingIsNotSaidToBeDueBeforeAWriteOff`, `TestAGapThatNothingNamesDoubtsThemBeforeItIsWrittenOff`.

**Cost.** In a rebuild, a chart has `lost` while it lacks a dose that is later than an open order's last. `Chart` has one more field. With gaps and no directory, every order that has had no dose since the gap is doubted.
