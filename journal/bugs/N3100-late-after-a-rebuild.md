# After a rebuild, an outside system's dose marks a punctual allergy "Arrived late"

**Found by** a review of the fix for [S27](S27-new-term-makes-doses-late.md). **Fixed.**

**How it showed.** A blank server is rebuilt to `whole`. In its first term, the API records a dose. Each earlier allergy, and each recent dose, was then raised as late.

**Cause.** A term's opening says what its server held, and a blank server opens with nothing. No record said when the history was back.

**Fix.** In such a term, the server puts a note on an outside write if it held every record that it knew of. A chart then goes by the positions that the write names.

**What was weighed.** Going by those positions alone would drop the true alert for an allergy that was in a gap. A record on the roster, or a new term, when the rebuild ends would be a message to every phone at the busiest moment.
A flag among the author's circumstances came first. The simulator rightly refused it, since an event must stay as it was written.

**Test.** `TestNoRecordIsLateInABlankServersFirstTermOnceItIsBack`.

**Cost.** About 3 bytes on those writes. While any record is missing, even one that is written off, the alert is raised as before. So it is for a phone that writes on a chart which it has not got.
