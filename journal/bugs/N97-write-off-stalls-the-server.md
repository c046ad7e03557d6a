# N97. Writing off lost pages stopped the server stamping

**Found by** an independent tester (a model). K4's fix caused it.

**It showed** at 570,000 events with twelve pages lost. After the write-off no write was stamped in 40 s, and a restart did not help.

**Cause.** The snapshot's 12,800 entries of those pages were sealed one stretch at a time. Each then became a page part of its own, to be counted, coded and sent.

**What failed first.** Mending the loop that took most of the time, which was quadratic. Two more took its place. Those three are mended, but a snapshot can have
65,536 entries, and a phone's report could not list so many.

**The first fix** left those entries, the *gleanings*, on the server as they were sealed, where a page has over 16 such stretches. Writes were safe in 0.2 s again.
But the gleanings got no copies, and `phones_needed` left them out. It also missed a page whose index had survived.

**Fix.** Gleanings are never made into pages, with or without an index, nor once the write-off is undone. Three phones keep each run as it is stored, 256 to a delivery, in room to spare.
A phone is sent none once its duty has 16,384 stretches, which bounds its report at about 200 KB. What then has no keeper is counted as thin, with the warning.
`phones_needed` counts all that is left of pages with many holes. A rehearsal plans such a page as one; each stretch had been a want of its own.

**Not built.** One run for all of a page's gleanings. Every reader of a run takes its entries to be consecutive, in the app, the files and the checks.

**Tests.** `gleanings_test.go`, and the last two of `lonebodies_test.go`. The test that no phone has two runs of such a page had asserted the missing copies.
It now demands that they are no pages and on three phones only, and another test holds the bound.

**Cost.** About 350 bytes for each stretch on each of three phones, for good. After such a write-off `phones_needed` is all but two of the phones, which is the truth.
With 17,408 gleanings and links in memory, a rehearsal took 2 s, and 64 s with a want for each.
