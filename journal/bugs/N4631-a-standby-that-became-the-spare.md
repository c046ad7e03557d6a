# N4631. The access log forgot a standby that had become the spare

**Found by** an independent tester (a model), who tried the fix of N4527.

**How it showed.** A standby took over, and later became the spare. It was cut off and exported, and the leader was restarted. `access` lacked the export, and named nobody as away.

**Cause.** Standbys were left out of the servers that may hold entries, as having no records. The roster lists a standby as one for good, even after it has led.

**Fix.** Only a standby that has never opened a term is left out. One that has is judged like any former leader: it has a cut until it comes back as a spare, and is away whenever it is out of reach after that.

**Cost.** Such a machine, once taken out of use, stays away until it is revoked.

**Test.** `TestAStandbyThatHasBecomeTheSpareIsAwayAfterARestart`.
