# The kit did not open imported notes in the closing archive

**Found by** an independent tester (a model).

**How it showed.** A site that had imported a restricted note closed as the guide says. No kit opened that note in its archive.

**Cause.** The note's key was only on the roster, which an archive does not have.

**Fix.** An archive's first line has every key on the roster that the kit does not give, locked for the kit. The read-back and the closing refuse an archive that lacks any.
They are in the first line because it is signed, is read first, and may have members that older checkers ignore. A line of a new kind would have made those call the archive damaged.

**Test.** `TestARestrictedNoteCanBeCarriedToANewSite`.

**Cost.** About 70 bytes for each imported note. A line may now have 64 MiB. An archive that 0.7.0 made must be made again before the server is wiped. A plain export still needs `--reason` for such notes.
