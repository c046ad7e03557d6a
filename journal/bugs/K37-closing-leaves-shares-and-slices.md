# K37. At closing, a phone with a share or a slice of a written-off page never erased itself

**Found by** the project's own records. **Fixed.**

**It showed** as a phone that stayed "Not erased yet" for good, and had to be cleared by hand.

**Cause.** A server knows a slice only by its span, and a share may still give records back beside a lost phone's. So it released neither.

**Fix.** The phone opens its slices, and erases itself only if the archive has every body in them. A share is released once the server has all its symbols on its disk, where a late phone can still complete them.

**Tests.** `closing_scraps_test.go` in `core/server`. `TestAPhoneWithWhatWasWrittenOffKeepsIt` had asserted the limit for its first phone.

**What failed.** Dropping the server's requests, to make a phone with something unfetched, only made its link go silent. The test hands the phone a release instead.

**Cost.** Those symbols are on the server alone, and in no archive. A 0.5.0 phone does not check its slices, and goes by the server's having fetched all that it could.
