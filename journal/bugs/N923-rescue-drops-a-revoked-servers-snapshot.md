# N923: a rescue dropped a revoked server's snapshot

**Found by** an independent tester (a model), where the fixes of Q1b and N838 meet. **Fixed.**

**How it showed.** A server held 10 allergies for review. `phone export --partial --kit` of the same phones had none.

**Cause.** A rescue skipped any snapshot that a thief could have signed.

**Fix.** Its missing and void entries are exported for review, as those of a revoked server's runs are. A missing position still counts as missing.

**Test.** `TestARescueHoldsWhatARevokedServersSnapshotHasOfAGapForReview`.

**Cost.** A rescue of a site that has revoked a server decodes each distinct section once, even if nothing is missing.
