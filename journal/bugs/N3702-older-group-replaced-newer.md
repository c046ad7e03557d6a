# An older blood group replaced a newer one

**Found by** an independent tester (a model), before 0.9.0 was released. **Fixed.**

**How it showed.** A laboratory sent O-, dated an hour ago, and then A+, dated four hours ago. The chart said A+, with no alert.

**Cause.** The fix for S37 lets a change follow what its author saw, and an API write counts as having seen earlier ones.

**Fix.** An outside system's record that is dated before another may be a correction or a backlog (`Record.Overtakes`). Both groups then stand, for a patient or a unit, so the chart raises `group`. Its other dated changes go by their dates. An age or a birth that it dates before an arrival's, or before an undated one, raises `age`.

**Test.** `TestAnOutsideSystemsBacklogReplacesNoLaterDetailInSilence`.

**Cost.** A system that corrects a group must date the correction no earlier than the mistake's minute, or leave it undated, to avoid the alert.
