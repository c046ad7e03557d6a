# N97. Writing off lost pages stopped the server stamping

**Found by** an independent tester (a model). K4's fix caused it.

**It showed** at 570,000 events with twelve pages lost. After the write-off no write was stamped in 40 s, and a restart did not help.

**Cause.** The snapshot's 12,800 entries of those pages were sealed one stretch at a time. Each then became a page part of its own, to be counted, coded and sent.

**What failed first.** Mending the loop that took most of the time, which was quadratic. Two more took its place. Those three are mended, but a snapshot can have
65,536 entries, and a phone's report could not list so many.

**Fix.** Where a page has over 16 such stretches, they stay on the server as they were sealed. Writes are then safe in 0.2 s, as before the write-off.

**Test.** `TestManyGleaningsDoNotBecomeManyRunsOnPhones`.

**Still open.** Those entries are in charts, exports, the archive and the USB copy, and in phones' snapshots while their charts are in use. They get no three copies, and `status`
counts them as lost with the server. One run for all of them would need a new format, since a run has the index of every position. `TestManyGleaningsGetTheirCopies` is expected to fail.
