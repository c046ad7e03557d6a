# N472. A rebuild did not take a snapshot that covered only short terms

**Found by** an independent tester (a model).

**It showed** after a rebuild from too few phones, and a write-off. None of 80 allergies came back, though a phone's snapshot had them all. They had been written in a term of 10,500 entries. With a term of 20,500, all came back. The loss was listed.

**Cause.** A snapshot is worth taking for the pages that it stands in for. Each lacking stretch was rounded down to whole pages, so a term shorter than a page was worth nothing.

**Fix.** Parts of pages count. Once no history is being fetched, any part is enough.

**Test.** `TestAWriteOffKeepsWhatASnapshotHadOfATermShorterThanAPage`. Its first form passed without the fix, since the snapshot covered a long term too and was taken for that.

**Cost.** A rebuild that lacks only part of a page can take a snapshot, of up to about 210 KB.
