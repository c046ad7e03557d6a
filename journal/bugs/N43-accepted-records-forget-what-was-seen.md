# N43. Accepted records forgot what their authors had seen

**Found by** an independent tester (a model).

**It showed** after the card's own steps. A night's records came to review and were accepted, and a discharged patient was back on the board, with an old triage current.

**Cause.** Acceptance gives new positions, and each record's `seen` still named the void ones. It is E5's mistake in another place.

**Fix.** The server stores which event was at each void position. It accepts in that order, and adds the new positions to `seen`, by the code that `import` uses.

**What it broke.** The simulator held each entry to the bytes that were written. It now allows one difference: further positions in `seen`, each of an event that the author had named under another stamp. An author's own copy would no longer have filled a hole at the new position, so that comparison leaves `seen` out.

Seed 7102212 then showed an accepted record that is listed before its author's next write, and so before another that it had seen. It was listed there before the fix too, which promise 3 allows for a stamp that is gone. The simulator judges order by `seen` as it was written, and the chart now lets such a record replace the other (`TestARecordReplacesWhatItSawWhereverThatIsListed`).

**Test.** `TestAcceptedRecordsHaveStillSeenEachOther`.

**Cost.** A small stored record for each void position. A record that was in the history before the one that it saw was accepted still raises a dispute with it, so accept a shift's records together.
