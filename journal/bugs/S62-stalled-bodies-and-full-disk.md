# S62. A stalled body was called malformed or awaited for ever, and a full disk refuses reads

**Found by** an independent tester (a model).

**How it showed.** A sound write that took over a minute to arrive got 400, which tells a caller to give it up. A stalled handover was never cut off. A server whose disk is full refuses every chart and export.

**Cause.** Every failure to read a body was a 400. The handover had no deadline. A read waits for a commit, which the disk refuses.

**Fix.** A body that runs out of time gets 503, which callers already send again. All three uploads of files share one reader, which gives up after 30 s of silence. **The full disk is not fixed.** Making room ends it, and a stopped server can still be exported with the kit, except as `fhir-zip`.

**Tests.** `TestABodyThatStallsIsCutOffAndAskedForAgain`. `TestAServerWhoseDiskIsFullExportsWhatItHasStored` is expected to fail.
