# K41. A revoked server could still read handover files

**Found in** the project's own records. **Ending:** fixed.

**Cause.** Files were locked for one key, which every server derives from the kit.

**Fix.** A phone that knows of any server's revocation locks its file for the site's own key, whose secret only the kit has, and for each server on its roster that is not revoked (`handover/lock.go`). For a server that the phone never knew, `receive --kit` finds the file's key and passes only that on. Files of the first form still open.

**Not chosen.** A new shared key at each revocation. Every replacement and standby would have to be given it, and a blank one has no roster to learn it from.

**What no fix can do.** A phone that has not heard of the revocation cannot tell the stolen server from a good one.

**Test.** `TestARevokedServerCannotReadALaterHandoverFile`.

**Cost.** After a revocation, a server that is newer than the file needs the command and the kit; the console alone will not do. An earlier release cannot read the second form.
