# N2601. The status said that the site could lose every phone

**Fixed.** With nothing in shares, or no picture, `lifeboat status` said "could lose any 3 of 3 phones" of those, and its JSON had the same figure.

**Cause.** Each figure was a minimum over some records, begun at the number of phones. With no such record, that starting value was printed. The console knew to hide it, and the command did not.

**Fix.** A figure is absent until there is a record of its sort, so no reader has to know of a special value. With no shares, the one row is "the records", and not "the newest records". A figure of 0 no longer says that the server alone could be lost.

**Tests.** `TestNothingIsClaimedOfRecordsThatTheSiteDoesNotHave`, which failed before, and `TestTheStatusSaysWhatCouldBeLostOnlyOfRecordsThatExist`.
