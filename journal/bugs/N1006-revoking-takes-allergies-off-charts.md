# N1006: revoking the old server took a snapshot's allergies off the charts

**Found by** an independent tester (a model).

**How it showed.** A replacement with gaps lent a chart its allergy from a snapshot. Once the old server was revoked, the chart lacked it until the gaps were written off.

**Cause.** `Consultant.reconsider` passed over a revoked signer's snapshot, even one that the roster lists as a relic.

**Fix.** It takes relics. A write-off puts their entries in the history with no review, so to hide them until then kept out no forgery. A snapshot that comes after the revocation still lends nothing.

**What went wrong.** The first attempt left a replacement with 79 of 80 allergies, and was put aside. That server gets a relic through the gleaner, and the consultant looked again only at a later survey, minutes on. It is now told.

**Not built.** To lend the entries and still refuse a plain read would trust the revoked server less. But a chart that was given must not be refused later, and that server's runs are trusted on the same evidence.

**Tests.** `TestAChartKeepsASnapshotsAllergiesOnceItsSignerIsRevoked`, and `TestAChartIsLentNothingByASnapshotThatComesAfterItsSignerIsRevoked` for the other side.
`TestNoActLosesWhatOnlyASnapshotHas` and `TestThePatientsOfLostPagesKeepTheirRecordsInTheListAfterTheRevocation` demanded that the allergies go, and now demand that they stay.

**Cost.** A snapshot that a thief forged, and that a server took before it knew of the revocation, is now served after that too.
