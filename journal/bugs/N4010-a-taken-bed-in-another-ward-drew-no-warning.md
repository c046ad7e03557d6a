# N4010: a move into another ward's taken bed drew no warning

**Found by** an independent tester (a model), on a build that declined most open apps' syncs. It showed without that too, in simulated time, on an app whose syncs were held back while its lists kept coming.

**How it showed.** A minute after ward B had filled bed 1, a form on ward A offered that bed as free, and a move into it drew nothing. That was so with a server and without.

**Cause.** The check took a list that had passed the server's last position as evidence that the app had the entries. Lists and the ward's own news come when syncs do not, and only syncs bring other wards' records. The check then folded charts that the same list showed to be behind.

**Fix.** The evidence is each chart's own tally (`app/otherwards.go`). The check and the list of free beds fetch those of the ward's charts that lack care: in brief from the server, or else from a hub. If they do not come, the check says that it could not check the ward's beds, and no bed is offered.

**Tests.** `TestAnAppWhoseSyncsAreLateFetchesWhatAScreenNeedsOfAnotherWard` and `TestNoBedIsTakenToBeFreeWhileItsWardsChartsAreBehind`.

**Cost.** Nothing while syncs are on time. When they are late, a batch of one ward's summaries for a form with a bed, whose wards and beds can then take up to 3 s to be offered.
