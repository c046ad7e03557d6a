# K46. An author is believed about the body that fills its hole

**Found by** the project's own records. **Open.**

**It shows** where only a page's bare index is left, and the author's phone offers another body under the same header.

**Cause.** An index has no hash of each body. The seal has one for each author's batch, which can be checked only when all of that batch is at hand.

**No fix is possible for stored indexes,** since nothing that is left tells the two bodies apart, and to refuse both would lose the only copy of a record. New ones could carry a hash, at several bytes an entry on every phone. That has not been tried.

**What the site says.** A checkpoint that covers the entry does not match, and the site is then not `whole`.

**Test.** `TestAnAuthorCannotFillItsHoleWithAnotherBody`, which is expected to fail.
