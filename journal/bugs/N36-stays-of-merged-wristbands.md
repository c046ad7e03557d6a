# N36. The stays of merged wristbands were followed as one line

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A patient came back, under a new wristband and their old one. The new one was discharged and merged, and they left every board. | Their own return was skipped, since the other wristband had already brought them back. | A discharged wristband's return counts, whatever has happened on one that its author did not know of. |
| The move that a `place` alert asks for stopped every order. The fix of D12 had caused it. | A dispute was seen only between a discharge and a move. | So is one with a return, or with a wristband that was never discharged. |
| Two charts were each discharged, and merged. On the return the old triage was current. | Only the last discharge ended the stay. | Each does, for its own wristbands. |
| The same, where an outside system had discharged and a third wristband was merged later. | Its discharge covered all wristbands only if it followed the last merge. | It goes by the merges before it. |

**Tests.** `clinic/mergedstays_test.go`.

**Cost.** An outside system's record now replaces its own earlier one on a wristband that was merged in by then.
