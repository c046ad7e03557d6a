# The keys of imported notes were called safe, and died with the server

**Found by** an independent tester (a model).

**How it showed.** A second import added the keys of restricted notes, and exited 0. The server died 20 s later, and its replacement could not open the notes.

**Cause.** A key went on the roster, and reached phones only at their next sync. The import waited for events alone. The same was true of its other records, such as the note of what it lacks.

**Fix.** A key is sent to phones at once. An import ends only when three phones have the whole roster as it then stands. Waiting for its own records would not do, since an earlier try may have made them.
I did not make a key an operator's act, because those are withheld after a change of kit.

**Test.** `TestARestrictedNoteCanBeCarriedToANewSite` now destroys the server after the import.

**Cost.** One more round trip at the end of an import, and one small message to each phone for each key.
