# A4: after a rebuild at a busy site, the daily report never finishes

**Found by** a study of long missions. **Fixed.** Nothing was lost, and the board said that it was partial.

**Cause.** The charts that wait to be folded are a stack, and a step took 500 from its top. Each write puts its chart there again. That starved the old charts in two ways:
repeats of one chart each took one of the 500 places, and 500 different charts that staff had written on since the last step took them all.

| Option | Unread of 100 after 20 steps of 5, with 1, 5 and 15 charts written on between steps |
| --- | --- |
| As it was | 89, 95, 95 |
| Count a chart once | Not run alone. It ends the first way only. |
| The study's: also fold what was on top before the new writes came | Not built. It doubles a step whether or not anything was written, and needs an exception for rebuilds. |
| **Count a chart once, and add to the step as many charts as have newly become due** | 0, 0, 0 |

The addition is bounded by `ShortBacklog`, which is more than a site has in care, so a flood of old pages does not make one long step.

**Test:** `TestEachStepShortensALongBacklogHoweverStaffWrite`, which failed in all three cases before.

This ends the stall, and not the wait. The board still folds every chart before it is complete.
