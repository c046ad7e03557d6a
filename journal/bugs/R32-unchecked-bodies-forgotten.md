# R32: a later server did not know which bodies were unchecked

**Found by** a review of the project's records.

**Cause.** The count was in memory, and a filled entry gets an ordinary seal.

**Fix.** The positions go in the roster. A note on the entry would have changed its bytes, and so its checkpoint.

**Test.** `TestAnAuthorsBodyIsCheckedIfItCanBeAndCountedIfNot` now replaces the server again.

**Cost.** At most one roster record in 5 s, with up to 64 spans and a count of the rest. A server that dies within those seconds takes its last count with it.
