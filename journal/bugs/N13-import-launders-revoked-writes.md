# N13. `import` cleared the flag on a revoked phone's writes

**Found by** an independent tester (a model).

**It showed** as a stolen phone's write, which awaited review, standing in the new site like any other.

**Cause.** The flag was only in the author's name, which `import` did not read. `phone export` did not write it at all.

**Fix.** `phone export` flags as a server does, its unsent writes too, and `import` holds a flagged line for review.

**Tests.** `TestWhatARevokedPhoneHandedInStillAwaitsReviewAfterAnImport`, `TestWhatAPhoneWroteAfterItsRevocationIsFlaggedInTheExport`.

**Cost.** Such an event was in the old history, and is out of the new one until it is accepted.
