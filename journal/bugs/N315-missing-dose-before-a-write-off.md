# N315. Until a gap was written off, an order whose dose was in it was still due on the boards

**Found by** a review of N236's fix, in the code.

**Cause.** The fold doubted orders only for positions that were written off.

**Fix.** A dose that an index names on the chart, and whose body is missing, counts as a loss from the start. The alert goes when the dose comes.

**Test.** `TestAnOrderWhoseDoseIsMissingIsNotSaidToBeDueBeforeAWriteOff`.

**Cost.** In a rebuild, a chart has `lost` while it lacks a dose that is later than an open order's last.
