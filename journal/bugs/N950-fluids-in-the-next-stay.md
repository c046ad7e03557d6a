# N950. A fast clock puts fluids in the next stay

**Found by** the judge of clinical truth, in seeds 31011007 and 31018061. A drink was recorded in an outage, on a phone whose clock had jumped ahead in its sleep. The patient left and came back, and the new stay's balance had the drink, unmarked.

**Cause.** The discharge followed the drink only by way of another record, so clocks decided between them. And only care that shows a patient to be present was ever doubted.

**Fix.** What a discharge follows by any chain of edges comes before it. Fluids or results that only an unchecked clock puts in the open stay go under To sort.

**Tests.** The two `a-fast-clock-puts-a-drink` stories in `TestStoriesThatOnceFailed`, and `TestFluidsThatOnlyAnUncheckedClockPutsInALaterStayGoUnderToSort`.

**Cost.** None known.
