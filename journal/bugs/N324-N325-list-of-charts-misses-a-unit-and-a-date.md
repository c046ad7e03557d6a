# N324, N325. The list of charts in use missed a unit, and read dates in UTC

**Found by** an independent tester (a model).

**N324.** One bag was recorded on both wristbands of a merged chart, and the merge was undone. The server raised `unit`, but an app that lacked those entries never did.
The list remembered what it had read only for charts that were in use, so a change to the patients never had the unit judged again.
It now remembers that for every chart whose verdict read another.

**N325.** At a site in Lima, a patient left at 21:00, and an outside system registered her return with the next day's date alone. The server's board had her, and the ward's app did not.
The judge of what is in use read that date in UTC, which put it before the discharge. It now has the site's zone, and the list is made again when that changes.

**A wrong guess.** N321's fix left the zone out on purpose, since the comment on it speaks only of sentences.

**Tests.** `TestUndoingAMergeListsTheUnitThatWentToBothPatients`, `TestTheListOfChartsReadsADateInTheSitesZone`.

**Cost.** The server keeps a few words for each merged patient and each shared unit that is not in use.

**The same mistake** was in `Care.Keep`, which picks the records of a short chart for another ward. That is N442.
