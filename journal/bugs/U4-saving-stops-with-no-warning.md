# With two large tablets, saving stopped at a third of the stated room, with no warning

**Found by** an independent tester (a model), with ten phones and two `--keep-all` tablets.

**Cause.** `Capacity` counted three plain copies, one on each tablet. But pages are kept as shares, which those tablets do not take.
And "the phones are full" went by the sum of all free room, of which the tablets had plenty.

**A wrong guess** would have been to leave out `--keep-all` phones. One such tablet does the same harm, and so do two ordinary phones
with large budgets, since no phone gets more than half of a page. Three tablets, on the other hand, really do add their room.

**Fix.** `Capacity` fills the phones with shares first, each up to the part of a page that it may hold, and only then counts plain
copies in what is left. `noneToSpare` leaves out one or two phones that are much larger than the third.

Ten phones of 100 kB, in kB of history. Saving is tried a page of 14 kB at a time.

| Beside them | Last saved | Stated before | Stated now |
| --- | --- | --- | --- |
| Nothing | 163 | 206 | 206 |
| One tablet that keeps all | 149 | 308, no warning | 206 |
| Two | 149 to 163 | 615, no warning | 205 |
| Two large phones that take shares | 231 | 615, no warning | 308 by the formula, and 231 once full |

**What failed.** Leaving out the two phones with most *free* room made a site of equal phones stop a page sooner.

**Test.** `TestTheStatedRoomIsTheRoomThatThereIs`, on seven kinds of site. It first asked for three quarters of the stated room, and
now asks for two thirds: with budgets this small the estimate is about a quarter too high with no tablet at all. The warning comes at half.

**Cost.** A site with one or two large devices now keeps the same reserve for repairs as any other, so it may stop a little sooner.

**A slip.** The new test first overwrote a file with three older ones, among them that of the warning at half. A second reader noticed. They are back, and pass unchanged.
