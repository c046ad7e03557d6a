# N82 and N83. Two needless warnings in the app

**Found by** an independent tester (a model).

**Open.** No fix has been tried, and neither has a test. The fixes of this release caused both.

| Id | How it shows | Cause |
| --- | --- | --- |
| N82 | Other wards' phones keep a `unit` alert that a merge has ended. | A merge does not refold another ward's summary, and a unit outlasts the charts that would show the merge. |
| N83 | With no server, an upgraded app doubts every new bag and patient. | Its cache did not note which it had met, and pages are not read again. |
