# V10: separate entries were merged

**Found by** an independent tester (a model), on 0.7.0.

**How it showed.** Ten wrong PINs or exports in a second were listed as one or two.

**Cause.** A phone may hand an entry over twice, so the reader dropped equal entries. Nothing told separate ones apart.

**Fix.** An entry has a serial from its device, in a seventh column of the segment. Dropping repeats as they arrive would not work after a rebuild, when the first copy comes later.
A server's entries from 0.7.0 were never stored twice, so they are now each listed. Its phones' cannot be told apart.

**Tests.** `TestEachWrongPINIsLoggedOnceThoughItIsHandedOverTwice`, `TestEachExportIsLoggedThoughTheyShareASecond` and `TestEntriesOfAnEarlierReleaseAreEachListedOnce`.

**Cost.** `Accesses` has the numbers. Routine readings all have one serial, which compresses to almost nothing. 0.7.0 cannot read the new segments.
