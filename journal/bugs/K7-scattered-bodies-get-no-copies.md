# K7. Some recovered bodies never get their three copies back

**Ending:** an attempt failed. `TestScatteredBodiesGetTheirCopiesBack` is expected to fail.

**Found by** the project's own records.

**It shows** after a rebuild that got only the essentials or slices of a page, in over 256 stretches. In the test, 410 allergies stay on one phone and the server, and go with them. `status` counts them as short of copies, and warns.

**Cause.** A phone takes on a duty only for a run that has every body. So each stretch would need a seal of its own, and a span in every report.

**What failed.** The limit was taken out, and the test run with two full pages, 6,554 essential bodies in all. They got their copies, and outlived the next rebuild. But a page's 36 KB became 1.3 MB on each keeper, and 26 KB in each of its reports. A message may have 1 MiB, so at about 40 such pages the keeper could no longer connect, which is worse than the bug. Fifteen seconds of the site took 39 s of one busy machine, and 53 s after the next rebuild.

**What would do it.** A duty for part of a page, so that the stored essentials are copied as they are. A phone's state and its report are arrays that cannot gain a field, and custody counts only whole copies. That was not built.
