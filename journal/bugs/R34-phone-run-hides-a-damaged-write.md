# R34: `phone run` only logged a write that its disk had damaged

**Found by** a review of the project's records. T1 fixed the same loss in the app.

**How it showed.** A line said `local`, and never anything more. A program that waited for `safe` waited for ever.

**Cause.** The engine dropped the write with a line in the log, and told its host nothing else.

**Fix.** The line gets a last state, `damaged`, with what to do. `refused` was considered, since programs know it. But that says that nobody has the write, and a program that then sent it again could record a dose twice.

**What is left.** If other phones have a copy, they give it to the server by themselves. If none has, the only copy is gone: `phone run` has no chart to restore it from. To keep every unsent write in memory, as 0.6.0 did, took gigabytes after days with no server. A write of an earlier run has no line, so its damage is only logged.

**Test.** `TestTheWriterIsToldOfALineThatTheDiskHasDamaged`.
