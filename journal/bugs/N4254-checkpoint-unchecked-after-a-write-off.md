# N4254. After a write-off, none of a checkpoint can be checked (open)

**Found by** the project's own records. Nothing is lost, and the site says that it cannot check.

**It shows** when a rebuild lacks any entry that the dead server's checkpoint covers. The pages that did come back then rest on their seals alone.

**Cause.** A checkpoint has one fingerprint, which chains those of all its pages.

**Considered, and not built.** The directory lists the fingerprints of old pages, and those could stand in for lost ones. But it has none for the newest pages, or for part of one, and a difference could be the list's fault. So it could confirm some histories, and expose no forgery. A fingerprint for each page in the checkpoint would do both, and changes a published format that is meant to be printed.

**Why no fix is possible in the present format.** A history of up to 16 pages has no directory, and a longer one lists none of its newest. A lost page's fingerprint is then nowhere but inside the checkpoint's one hash. True pages and forged ones both need that unknown value to reach the hash, so nothing can tell them apart. The test's site is such a one.

**Test.** `TestTheRestOfACheckpointIsCheckedAfterAWriteOff`, which is expected to fail.
