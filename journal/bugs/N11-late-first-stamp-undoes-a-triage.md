# N11. A write's late first stamp undid what had followed its second

**Found by** an independent tester (a model).

**It showed** as a discharged patient back on the board, and a red triage over a later green. A write was stamped by two servers, and staff saw it under its second stamp. When a late phone brought the first, the write moved there, and no later author had "seen" that position.

**Cause.** `Event.Saw` knew an entry by one position.

**Fix.** Putting entries in history order gives each its later stamps (`Entry.Again`), and `Saw` takes any of them. An export lists them as `stamped_again_at`, and an import restates them for the latest records of each chart.

**Not built.** Rewriting each author's `seen` as a chart is read. That would change bytes which phones and archives compare.

**Tests.** `TestAFirstStampThatComesLateUndoesNothingThatFollowedItsSecond`, `TestWhatWasSeenUnderASecondStampIsSeenAfterAnImport`.

**Cost.** 24 bytes for each entry in memory. Stored charts with such a dispute lose it.
