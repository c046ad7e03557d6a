# Shutting out a stolen server destroyed allergies that a write-off would have kept

**Found by** an independent tester (a model).

**How it showed.** A replacement had ten patients' allergies only in a snapshot. The operator revoked the old server, or changed the kit, and then wrote off the gaps. The allergies were in no chart.

**Cause.** The gleaner passed over a snapshot whose signer was revoked, even one stored beforehand. Phones deleted theirs. After a change of kit the server had no key for its own copy.

**Fix.** Every stored snapshot is gleaned. Its digests go on the roster before the revocation, so phones keep it and a later server takes it. See [the design](../keeping-snapshots.md), and Q13 for the keys.
A snapshot that 0.7.0 stored is gleaned after the upgrade, even if the write-off was made before.

**Tests.** `TestNoActLosesWhatOnlyASnapshotHas` crosses a revocation with four ways back; seven of its eight cases failed before. `TestAChangeOfKitKeepsWhatIsKnownOfLostPages` has the change of kit.

**Cost.** One more record on the roster, of 34 bytes for each section, if a site has gaps at a revocation.
