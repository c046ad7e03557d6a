# N1066: a held write's gap never closed at a third site

**Found by** an independent tester (a model). **Fixed.** It came of N1013's fix. The third site had every record, and said that it lacked one.

**Cause.** The made-up term that stands for the write was passed on without the write's id.

**Fix.** An export gives the ids for each such term that it passes on, in `former_missing_writes`.

**Not chosen.** To list them among the passing site's own missing writes needs no new field. But each site would make up another term for the same write, and one that imported both files would count it twice.

**Test.** `TestAHeldWritesGapClosesWhereverItIsPassedOn`, whose first form was expected to fail. It now also carries the file back to the first site.

**Cost.** One field, which shares the 200 ranges of `missing_writes`, and one roster record for each such term.
