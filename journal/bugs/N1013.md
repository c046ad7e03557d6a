# N1013. Exports forgot what was lacking

**Found by** two independent testers (models). 0.7.0 has it too. **Fixed.**

**It showed** when a dose awaited review, or a phone's counters had a hole. The export did not say so, and the site that imported it said "Nothing is missing from this chart".
With a held write of a phone that was not revoked, the first site was itself `whole` with no exception.

**Cause.** A file showed gaps only by position, and these writes have none. N831 named held writes, but only in a rescue.

**Fix.** `history.Omitted` and `export.GapsOf` serve both kinds of file. They name the writes that await review, were skipped, or are named by others. A rescue that lacks one needs `--partial`.
The gap closes when a later file brings the write, or says that it was rejected. A site that imports its own file does not count them twice. Held events are an exception, unless their revoked phone is one already.

**Not chosen.** To put held records in a server's export as marked lines, as a rescue does. A program that follows 0.7.0's docs would read a thief's record as history.

**Found on the way (N990).** A rescue that named a held write made through the API could not be imported at all, since such an id has no phone. It can now.

**Tests.** `TestAnExportSaysThatARecordAwaitsReview`, `TestAnExportSaysThatAPhonesWriteWasSkipped` and `TestASkippedWriteIsNamedAsMissing`.

**Cost.** The new site does not know the record's chart, so every imported chart says that it may lack records. Two files with different lists count a write once each, until it comes.
