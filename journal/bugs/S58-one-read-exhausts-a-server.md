# S58. One large read can exhaust a server of 1 GiB

**Found by** an independent tester (a model).

**How it showed.** Listing 880 held photos took about 1 GiB, and accepting them 1.6. The last five lines of a chart of 200,000 versions of an order took 1.2 GiB, and 0.8 in a later run. Two daily reports of 200,000 patients took 1 GiB.

**Cause.** `Queue.Events` read every held body for any list or acceptance, on the server's thread. A chart was weighed by its entries, but the state that a fold makes of an order is five times the entry. The report decoded every digest, encoded its answer whole, and took no room.

**Fix.**

- A list takes a `review.Agenda`, which reads nothing, and then reads and sends one record at a time. An acceptance reads only its own records, and a large one goes in parts of 8 MiB, in the order of the list.
- `abridge.StateWeight` weighs a state by the kinds of its entries. A chart takes room for that once its chains are read, and is folded whole only if both fit in 448 MiB. Exports work out one heavy state at a time.
- The report counts one digest at a time, holds room in `bound.Bulk` if it is large, and is streamed. The fold of a large donation holds room too.

**Tests.** `TestAcceptingOneHeldRecordReadsFewOthers`, `TestAListForReviewIsReadOffTheServersThread`, `TestALargeAcceptanceGoesInSmallPartsAndInOrder`, `TestAFoldKeepsNoMoreThanItIsSaidToWeigh`, `TestAChartIsReadWholeOnlyIfItsStateFitsToo`, `TestOnlyALargeReportWaitsForMemory`, `TestOnlyALargeDonationWaitsForMemory` and `TestAReportIsWrittenInPiecesAndReadsAsAWhole`.

**Cost.** A chart of over about 130,000 orders or 280,000 doses is now abridged, and says so. Of four reports of 200,000 patients at once, two are told to try again.
A list reads each held record twice. A large acceptance that fails halfway has accepted its first parts, and says how many. The members of a report's JSON come in another order.

**The tester's script for photos** stops at its set-up, since it wants all 880 held at once. The queue now keeps its last 32 MiB for other records, so that no allergy waits behind photos, and the rest wait on their phone. With 770, and nothing else changed, the server peaks at 191 MiB.
