# Q15. After an unfinished change, no phone could unlock the standby

**Found by** an independent tester (a model).

**It showed** as a ready standby to which every phone gave "a wrong key".

**Cause.** Phones were given the new kit's secret, in place of the old, before the change was in force.

**Fix.** As for Q7. Phones of a site that 0.7.0 left half changed get the old secret back, and its server then yields to either. A server also answers another's request with the secret of the kit that they share.

**Test.** `TestAStandbyRebuildsFromHoldersAfterAnUnfinishedChangeOfKit`.

**Cost.** Every phone dials once more when the change takes force.
