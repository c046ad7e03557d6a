# N2602. A returning patient's dose was plainly due

**Fixed in a rebuild, and in an outage for a dose of the last 12 hours.**

**How it shows.** A patient has morphine, goes home, and is registered again minutes later, with a new order for every four hours. The whole chart has that due in 236 minutes. Two boards had it due now, with no doubt and without the earlier stay's allergy:

| Phone | Outage, with a hub | Rebuild, before the directory | Now, in that rebuild |
| --- | --- | --- | --- |
| It has the earlier stay | Right | Right | In doubt |
| It knows the wristband, and has dropped the chart | In doubt | **Due** | In doubt |
| It never met the earlier stay | **Due** | **Due** | In doubt |

**Cause.** A patient leaves the list at their discharge. [A list that follows the last](../a-list-that-follows-the-last.md) called a chart ready if it had a registration since, so it vouched for a past that nobody had looked at. That even ended the doubt of a phone which knew better.

**Fix.** Such a chart is ready only once the server has looked for its past, which takes the directory. That removes a special case.

**Cost.** The doses of patients who were registered since the last list are in doubt until the directory has come, and not only until the first list. By that entry's trace, this is about 15 s more at Ridgeback, which was not run. `care_ready_s` can be no earlier than the directory wherever the outage had an arrival. Other charts are as they were.

The first form of the fix cost more than that, since apps ask for an early list only every 8 s. They now ask sooner while one of their ward's patients is not ready, as they did for silent phones.
These are `four-wards` with 20 writes a second, 8 Mbit/s and 30 s of outage, on a machine with 50 to 100 runnable threads. The first two builds ran in turn, and the third after them.

| Build | `care_ready_s` |
| --- | --- |
| Before | 3.1, 3.4, 3.4 |
| The chart waits for its past | 14.4, 12.1, 29.7 |
| And apps ask sooner | 7.1, 7.1, 7.1 |

In the run of 29.7 s, the doubt lasted 18 s after the site was whole, and that was not traced. Either no list was made meanwhile, or the lists had no snapshot to recall charts from.
The second could happen, by reading, so a chart is now recalled once every page has come too (`TestAChartIsRecalledWithNoSnapshotOnceEveryPageHasCome`).

| Option, not built | Why not |
| --- | --- |
| Spare a phone that has a card for every wristband | Few have. A card is forgotten after 30 days, a phone is sent at most a day when it joins, and on a busy site the list is ahead of the last sync. Those that have are at small, young sites, whose directory comes at once. |
| Doubt only an order's first dose | The earlier stay's allergy marks every dose. |
| Call a chart ready while it has no order | An order that is written after the list would be plainly due until the next. |
| Keep those who left in the last day on the list | It would end both halves with no false doubt, and is the one to try. It changes what a list means to every reader, and what a lost phone tells. |

**In an outage.** To doubt every chart that may have a past would mark every new casualty on most phones, which have never read the mission's first days. But a stored run dates all that came before it.
So a phone doubts a seemingly new patient's first doses only if some position that it has not read may be from the last 12 hours. Opening the chart fetches recent positions from the hub, which ends that.
A phone holds about a day of runs, so a longer span would leave many with no run to go by. A dose from over 12 hours ago can still be missed, and the chart says that it may lack an earlier stay.
In a rebuild, as on any day, a chart that is newer than the phone's list is taken to be new for the few seconds until the next.

**Tests.** `TestAReturningPatientsDoseIsNotPlainlyDueInARebuild` failed before. `TestOnlyAReturningPatientsDoseWaitsForTheOldPages` demands that a new casualty is out of doubt while three quarters of the pages are still to come. `TestAReturningPatientsDoseIsNotPlainlyDueInAnOutage` failed before the last fix, and `TestANewPatientsDoseIsDueInAnOutageOnAPhoneThatHasReadAllThatIsRecent` bounds its doubt.

Those two were one test at first, which held back every old page and failed about once in 500 runs. The requests that it held back filled the server's window, and the directory's next turn waited behind them for good.
A real link loses no request and stays open. To hold back under 16 pages does not do either, since a server then takes no snapshot. Apart, they passed 846 runs, and each fails with its own planted fault.
