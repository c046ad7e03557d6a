# N1086: correcting a resent FHIR dose brings its earlier version back

**Found by** an independent tester (a model). It came of N770's fix. A dose of 20 g that was amended to 2 g, and then corrected, read as 20 g given. A split counted the dose for both patients.

**Cause.** `doseVersions` skipped corrected versions, so that staff who corrected one of two under 0.7.0 still have the other. Nothing told those corrections from later ones. A split moved only the version that it named.

| Option | Verdict |
| --- | --- |
| Any correction of the last version withdraws the dose | No. A duplicate that staff struck under 0.7.0 would take a given dose with it at the upgrade. |
| The same, with an alert | No. Every ordinary correction would raise one. |
| The form corrects each version | No. An outside system has no form, and undoing it would take several corrections. |
| A new correction has a flag, `VersionsJoined` | Taken. A phone that still runs 0.7.0 shows both versions and sets no flag, which is right too. |

A split takes each version that is on the same chart, and any that is sent there later. A later withdrawal stays behind, since its system may only mean that this patient never had the dose.

**Other routes.** Correcting FHIR's own withdrawal must restore the dose, so that one takes no earlier version with it. Another ward's thinned chart could drop a finished dose's last version and keep its first, and now keeps all or none (by reading; it has no test of its own). A referral withdraws each version that a split took.

**Tests.** `clinic/resent_test.go`, `server/corrections_test.go` and `TestAVersionThatHasTravelledIsRaisedOnceItsDoseLeavesTheChart`.

**Cost.** Up to four bytes on each correction. An outside write's id is worked out before the flag is set, so a retry across the upgrade is still one write.

**What the first fix broke.** A second tester corrected a wrong `stopped` of a running infusion. Its start went too, and it was plainly due. A version that halts a dose, and any version of a drug that is ordered as an infusion, is one step, and correcting it undoes only that (`TestCorrectingOneStepOfAnInfusionLeavesItsStart`).
