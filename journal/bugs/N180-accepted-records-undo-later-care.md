# N180. Accepted records still undid later care

**Found by** an independent tester (a model). The way through a spare was found by a review of the other three.

**It showed** as [N43](N43-accepted-records-forget-what-was-seen.md) did: a discharged patient back on the board, and an old triage current, each with an alert.

**Causes.** That fix needs the void position of each held event, and needs them accepted in that order.

- The console lists 500 at a time, and listed them by phone. "Tick all" took one phone's discharge before another's registration.
- A stick, and a spare that had led, carried the events without their void positions.
- `import` restated `seen` through the history's lines alone, so held lines forgot each other.

**Fix.** Review lists in the order in which acceptance stamps. Void positions go to the stick and back, and a spare sends them before its events (`Voids`). An imported held line keeps the old site's positions of other held lines. Acceptance restates those, and then leaves them out.

**Tests.** `TestHeldRecordsCanBeAcceptedInBatchesAsTheyAreListed`, `TestRecordsThatAStickBringsToReviewHaveStillSeenEachOther`, `TestRecordsThatASpareHandsOverHaveStillSeenEachOther`, `TestImportedRecordsThatAreAcceptedHaveStillSeenEachOther`.

**Cost.** A small record on the stick for each void position, and one new message. To tick a later record first, and accept the one that it replaced afterwards, still raises a dispute.
