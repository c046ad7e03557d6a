# N838: handover and rescue files left out the snapshot

**Found by** an independent tester (a model). 0.7.0 has it too.

**How it showed.** With too few phones, three files and a write-off gave 0 of 10 saved allergies. The same phones gave all 10 by connecting.

**Cause.** The snapshot began as a guide for rebuilds, and was not thought of as records when the files were designed.

**Fix.** Both files carry the snapshot and the counts. A server passes them to the same gleaner and counter as a live phone's. They come last in the file, so that its runs and checkpoints have shown what is missing. `phone export --kit` takes the missing entries from them.

**What cannot be fixed.** A snapshot is locked with a key that only kits and servers have. A rescue with no kit says that there is one, and that it takes the kit.

**Tests.** `TestAWriteOffKeepsWhatTheSnapshotInAFileHad` and `TestARescueTakesWhatSnapshotsHaveOfItsGaps`.

**Cost.** A file grows by at most a tenth of the phone's budget. A server decodes each section on its own thread, and only while something is missing. Files that 0.7.0 saved must be saved again to gain this.
