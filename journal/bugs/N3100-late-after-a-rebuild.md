# After a rebuild, an outside system's dose marks a punctual allergy "Arrived late"

**Found by** a review of the fix for [S27](S27-new-term-makes-doses-late.md). **Open.** The alert is needless, and hides nothing.

**How it shows.** A blank server is rebuilt to `whole`. In its first term, the API or a phone without the chart records a dose. Each earlier allergy, and each recent dose, is then raised as late.

**Cause.** A term's opening says what its server held, and a blank server opens with nothing. No record says when the history was back.

**What was weighed.** An outside write names the positions that its server knew of. Going by those would drop the true alert for an allergy that was in a gap.
The fix is a second record on the roster, made when the rebuild ends, with the term's next position. It was not built for lack of time to test a new message to every phone at that moment.

**Test.** `TestNoRecordIsLateInABlankServersFirstTermOnceItIsBack`, which is expected to fail.
