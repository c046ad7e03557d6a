# S62. A stalled body was called malformed or awaited for ever, and a full disk refused reads

**Found by** an independent tester (a model).

**How it showed.** A sound write that took over a minute to arrive got 400, which tells a caller to give it up. A stalled handover was never cut off. A server whose disk was full refused every chart and export.

**Cause.** Every failure to read a body was a 400. The handover had no deadline. A read waits for a commit, which the disk refuses.

**Fix.** A body that runs out of time gets 503, which callers already send again. All three uploads of files share one reader, which gives up after 30 s of silence.

A read shows only what is durable and goes in the access log, so it must write. Answering from memory would have left exports unlogged. Instead a server with under 4 GiB free sets aside 16 MiB, or a sixteenth of a small disk.
When a sync fails it frees that, and keeps it for reads: it takes no phone and no change, says `disk-failed`, and lets a spare take over, as before. That lasts across a restart, and ends once the room can be set aside again with a quarter more to spare.
An export that needs a scratch file puts it in the system's temporary folder if the data folder's disk is nearly full. That file was already encrypted, with a key that is only in memory.

**Tests.** `TestABodyThatStallsIsCutOffAndAskedForAgain` and `TestAServerWhoseDiskIsFullAnswersAndLogsReadsAndTakesNoChange`.

**Cost.** A server stops taking writes 16 MiB sooner, and needs 4 MiB freed to go on. Reads are still refused if another program takes the freed room, or if over 4 GiB are taken within a second.
After a restart it has heard no phone, so it refuses older tokens, as any restarted server does. A tester found that the refusal asked for a phone, which could not help. It now asks for room or a new token.
