# N184. An import of the site's own export flagged a retired phone's records

**Found by** an independent tester (a model), from the code.

**It showed** when records that the site lacked were imported, and their author had retired or been revoked since writing them. They read "(after it was revoked)", and waited for review.

**Cause.** A revocation trusts the positions that were known at the time. The import gave the records new ones.

**Fix.** A line that is not flagged in the file, and whose own position the revocation trusts, is recorded as accepted before it is stamped. Any other is flagged as before.

**Test.** `TestImportedRecordsFromBeforeARevocationAreNotFlagged`.

**Cost.** Their ids on the roster.
