# N922: a snapshot beyond a revocation was never reviewed

**Found by** an independent tester (a model), as a route that the fixes of Q1b and N838 missed. **Fixed.**

**How it showed.** A replacement heard only phones that had been off, and revoked the dead server. Late phones had 10 saved allergies in their snapshots alone. None reached the history, the review or a rescue.

**Cause.** A snapshot was read only if something was missing, and void positions are not missing.

**Fix.** A revoked server's snapshot is also read if its last volume has a void position, whether it comes from a phone, a handover file or a rescue. Its entries are held for review, with their void positions.

**Tests.** The three in `core/server/voidsnapshots_test.go` that have `BeyondARevocation` in their names. Their first draft expected all 80 allergies, but the snapshot there covers only 40 pages.

**Cost.** Each phone with such a snapshot sends it once to each server, until its events are accepted or rejected. At a site that has revoked a server, the search for snapshots visits every phone, as it does at one with gaps. Neither was measured.

**A second fix.** With nothing missing, the rebuild ended before such a snapshot had come. It now waits, unless that phone is slow (`TestNoRebuildEndsBeforeAVoidSnapshotHasComeForReview`).
Void entries are now also reviewed in a snapshot that a sound server signed. That part has no test.

**A third fix.** A snapshot whose void entries were all in earlier volumes was read only by a rescue. A test found 80 allergies that way, of which the server held none.
A snapshot is now also fetched if its signer had not heard of the revocation, and had come further than the revoker knew (`roster/cutoffs.go`). The tests are in `core/server/oldvoid_test.go`.

To fetch every snapshot that ends after a void position is simpler. But after one revocation or change of kit, every phone would then send its own in every rebuild, for good. A test holds that ordinary revocations fetch none.

**A fourth fix.** The site did not wait for a slow phone's snapshot, so its records could come to review after `whole`. It now waits (`TestARebuildWaitsForASlowPhonesVoidSnapshot`).
The exemption had been copied from excluded runs, but those are counted under `except` meanwhile, and a snapshot's entries are not.
