# N13. `import` cleared the flag on a revoked phone's writes

**Found by** an independent tester (a model).

**It showed** as a stolen phone's write, which awaited review, standing in the new site like any other.

**Cause.** The flag was only in the author's name, which `import` did not read. `phone export` did not write it at all.

**Fix.** `phone export` flags as a server does, its unsent writes too, and `import` names such events on the roster, so that they stay flagged.

**A wrong first fix** held them out of the history, for review. Another tester (a model) showed that this was worse. They had been safe, and died with the new server. And once accepted, they undid the later records that had replaced them.

**Tests.** `TestWhatARevokedPhoneHandedInStillAwaitsReviewAfterAnImport`, `TestWhatAPhoneWroteAfterItsRevocationIsFlaggedInTheExport`.

**Cost.** About 20 bytes of roster for each such event, under key 63.
