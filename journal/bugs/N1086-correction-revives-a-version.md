# N1086: correcting a resent FHIR dose brings its earlier version back

**Found by** an independent tester (a model). **Open, with no test.** It came of N770's fix. A dose of 20 g that was amended to 2 g, and then corrected, reads as 20 g given.

**Cause.** `doseVersions` skips corrected versions, so that staff who corrected one of two under 0.7.0 still have the other. It does not tell those corrections from later ones.
