# N4501. A picture that was saved in one ward got no keeper in another

**Found by** an independent tester (a model). Another found the same of a long operation note (N4540). **Fixed.**

**How it showed.** Eight pictures were saved while the other ward slept. It woke, and 41 s later lacked four. Losing the server and the first ward then lost those.

**Cause.** Large bodies are placed by their own rules, which mixed wards only among the first three keepers. A sync could also release the only copy in a second ward.

**Fix.** A saved body whose keepers are in one ward, and whose shares are not yet sound, goes to a phone of another that is fast and has room. That copy is not released, and one of the first three is. Both rules go by what the phones report, so they hold through a restart.

**Left.** A server that has just started waits for a body's three keepers to report. If they do not, the other ward gets it at a sync.

**Test.** `TestAPictureThatWasSavedInOneWardReachesAnotherAndStays`, which failed before.

**Cost.** Each such picture crosses the air a fourth time, in the lowest lane.
