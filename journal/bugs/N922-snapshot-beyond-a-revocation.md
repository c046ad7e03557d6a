# N922: a snapshot beyond a revocation was never reviewed

**Found by** an independent tester (a model), as a route that the fixes of Q1b and N838 missed. **Fixed.**

**How it showed.** A replacement heard only phones that had been off, and revoked the dead server. Late phones had 10 saved allergies in their snapshots alone. None reached the history, the review or a rescue.

**Cause.** A snapshot was read only if something was missing, and void positions are not missing.

**Fix.** A revoked server's snapshot is also read if its last volume has a void position, whether it comes from a phone, a handover file or a rescue. Its entries are held for review, with their void positions.

**Tests.** The three in `core/server/voidsnapshots_test.go` that have `BeyondARevocation` in their names. Their first draft expected all 80 allergies, but the snapshot there covers only 40 pages.

**Cost.** Each phone with such a snapshot sends it once to each server, until its events are accepted or rejected. At a site that has revoked a server, the search for snapshots visits every phone, as it does at one with gaps. Neither was measured.

**Left, by reading.** If nothing is missing, the server can say `whole` before the snapshot has come. A server does not review the void entries of a snapshot that a sound server signed, though a rescue does.
