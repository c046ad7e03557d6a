# N1006: revoking the old server takes a snapshot's allergies off the charts (open)

**Found by** an independent tester (a model).

**How it shows.** A replacement with gaps lends a chart its allergy from a snapshot. Once the old server is revoked, the chart lacks it until the gaps are written off.

**Cause.** `Consultant.reconsider` passes over a revoked signer's snapshot, even one that the roster lists as a relic.

**Tried.** It was made to take relics. The chart then had all 80 allergies in the four stories of `TestNoActLosesWhatOnlyASnapshotHas` that revoke, though that test demands that it does not.
But one of the three stages of the test below still had 79. There was no time to find out why, so the change was left out.

**Test.** `TestAChartKeepsASnapshotsAllergiesOnceItsSignerIsRevoked`, expected to fail.
