# N82 and N83. Two needless warnings in the app

**Found by** an independent tester (a model). The fixes of this release caused both.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| N82 | Other wards' phones kept a `unit` alert that a merge had ended. A day later, any phone that opened the unit raised it. | A merge did not refold another ward's summary, and a unit outlasts the charts that would show the merge. | A merge refolds it. A unit names the patients' charts that it rests on, and the app fetches those. Until then the unit's chart says that it has not checked. | `TestAMergeInAnotherWardEndsAUnitsAlert` |
| N83 | With no server, an upgraded app doubted every new bag and patient. | Its cache had not noted which positions it had met, and pages are not read again. | It reads what it holds once more, and makes the cards that it had dropped. | `TestACacheThatDidNotNoteWhomItHadMetFindsThatOut` |

**What a phone cannot know.** 0.5.0 dropped cards and left no trace of that. Where the phone no longer has a page's index, it cannot tell, and still says so.

**Cost.** One more pass over the phone's pages after the upgrade, and a summary for each patient of a unit that is in doubt.
