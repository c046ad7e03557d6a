# S58. One large read can exhaust a server of 1 GiB

**Found by** an independent tester (a model).

**How it shows.** Listing 880 held photos takes about 1 GiB. The last five lines of a chart of 200,000 versions of an order took 1.2 GiB, and 0.8 in a later run. Two daily reports of 200,000 patients take 1 GiB.

**Cause.** `Queue.Events` reads every held body for any list or acceptance. `Entry.Weight` is several times less than a fold takes. The report takes no room from `bound.Bulk`.

**Fix.** None yet.

**Test.** `TestAcceptingOneHeldRecordReadsFewOthers` shows the first, and is expected to fail.
