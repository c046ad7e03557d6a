# N4151. Thousands of photos waiting for room slowed every write

**Found by** an independent tester (a model), as a lead, and then repeated on real processes with 5,000 photos and phones of 8 MB.

**How it showed.** 2,000 notes cost `phone run` 14 CPU-s, and 0.4 with no photos waiting. Each further 100 photos cost the server more than the last: 3.7 CPU-s at 2,800.

**Cause.** For each write, the phone looked through every run of a page once for each stretch between two photos, and listed every photo. For each survey, the server joined the photos that each run leaves out one run at a time.

**Fix.** The phone works out its stretches once for each change of its runs, searches a page's runs by position, and keeps photos by chart. The server joins them all at once.

**Test.** `TestAWriteCostsAProgramTheSameHoweverManyPhotosAreWaiting`.

**Not changed.** Each commit still costs the server, and each new run a phone, one pass over the waiting photos.
