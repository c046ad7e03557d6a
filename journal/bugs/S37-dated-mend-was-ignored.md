# A mend that was dated as the console asks was ignored

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** A patient arrived at 08:12:37. Details dated 08:12 corrected A+ to O+, and the chart kept A+ with no alert. The age and the ticks stayed wrong too.

**Cause.** A record that was marked as done earlier went by its time alone, whatever its author had seen. The same held for a triage, a move, a reading, a result and an infusion's pause in the minute of the record before it.

**Fix.** `record/inview.go` has the rule. A change of details, of ticks or of a unit's receipt follows all that its author saw. A finding does so within its minute. [The options](../which-record-is-later.md) are in the journal.

**Test.** `inview_test.go` in `clinic`. One case of `TestTriageByTimeOfCare` had two paper triages of one minute, by one clerk, as a dispute. The second now stands, and a new case keeps the dispute for two clerks who had not seen each other's.

**Cost.** Of two paper triages that bear the same minute, the one that is typed last stands, with no alert. Some stored charts read differently.
