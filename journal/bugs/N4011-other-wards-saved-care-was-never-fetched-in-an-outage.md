# N4011: an app whose syncs had been late did not get other wards' saved care in an outage

**Found by** an independent tester (a model), on a build that declined most open apps' syncs. It showed without that too, in simulated time, on an app whose syncs were held back while its lists kept coming.

**How it showed.** After the server died, a patient who was moved in had no penicillin allergy on the board. A unit that another ward had given drew only a question, and no new wristband could be checked. The hub had all of it.

**Cause.** The app asked its hub only for what came after its list, and for positions at which its own ward's news had not come.

**Fix.** A chart that lacks care, and that is on the ward's board, is open or is being checked, has the app seek the listed positions that it has not read since that chart was last whole (`seek` in `app/missed.go`). A check waits for them for up to 3 s from when they were first sought.
Asking for them all when the server dies would be simpler, but every app would do so at once, on a channel that was already too full for its syncs.

**Test.** `TestAnAppWhoseSyncsAreLateFetchesWhatAScreenNeedsOfAnotherWard`, which also checks that the server's death alone fetches nothing of another ward.

**Cost.** A hub gives whole runs, so the first such need fetches what the late syncs would have brought, once. That is limited to the site's last 32,768 positions: about 1.5 MB, or nine minutes at 60 writes a second. A chart that lacks something older goes on saying that the phone has only part of it.

In the test of the air's budget, 20 to 40 s after the server's death, `Missed` took 21 points against 7 before, and the air was 93% full against 70% (one run each). It is paced, and no other kind passed its share. About one app a second began to seek, once, for about 1,200 positions. Of 38 seeks, 33 were for a chart that had been opened and 5 for a form's check. A hub that could give one chart's records would cost far less, but it holds only sealed runs. A drill on real processes has not been run.
