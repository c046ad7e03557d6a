# Y4. Each report on a mirror loaded the whole history

**Found by** an independent tester (a model). **Fixed.**

**It showed** at 1.2 million events: one report took 750 MiB, and four at once 3 GiB.

**Cause.** The mirror read its own folder as a stopped one, whose cache refuses every file. A page that the cache refuses stays in memory, and each request had its own.

**Fix.** A mirror never leads, so nothing else uses its `shelf/` and `summaries/`. Reports take turns, and keep their pages and summaries there. The next decodes and folds only what is new.
A command that reads a stopped folder or a spare's had the same fault. It must change nothing there, so its pages go to a temporary folder, under a key that is only in memory.

**Tests.** `TestAMirrorGivesItsLeadersStandingEvenAfterTheSiteHasGone` checks that the work is kept, and `TestAnOverlayChangesNothingBeneathItAndLeavesNoFile` covers the temporary folder. No test measures the memory; the tester's script did.

**Cost.** A mirror that gives reports needs as much disk as its server.
