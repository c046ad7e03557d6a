# S3. A rescue that could not read a phone's unsent writes passed for complete

**Found by** an independent tester (a model), who made the reads of one file of a phone fail.

**It showed** as a `phone export` that printed a line of damage, and exited 0. The site that imported its file lacked five doses, was `whole`, and said "Nothing is missing".

**Cause.** What a phone could not read reached the rescue only as words.

**Fix.** A bundle now says what it lacks: the positions of unread runs, and the ids of unread writes, its own and those that it carried. Its own are worked out from the newest write's id, which the store keeps apart.
Whatever no other phone supplies is a gap. The command then needs `--partial`, and the file names the writes, so a later import closes them.
The newest id cannot be trusted if a file of the store is missing or short, and folders of 0.8.0 have none. If such a disk has lost anything that may have been a write, the file has a loss of unknown size, in `missing_unnamed`.
`phone handover` saves what it can, and now exits 1.

**Tests.** `TestARescueOfADamagedFolderHasEveryWriteOrSaysThatItLacksSome` spoils each file of a folder in four ways. `TestWhatOnePhoneCannotReadIsMissingUnlessAnotherHasIt`.

**Cost.** Rescue files have version 5, which 0.8.0 cannot read. A loss of unknown size stays under a new site's `except` for good.
