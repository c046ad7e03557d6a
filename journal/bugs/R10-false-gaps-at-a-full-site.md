# R10: a rebuild ended in gaps, with no write lost

**Found by** a review of the project's records, in the limits of N581's fix. Both known ways were then reproduced.

**Cause.** A full phone drops an index once it is told that the entry is anchored. A server said that of every earlier term, and of every write from the API or a holder, on no evidence.
The write was then sent again to a later server, and its first position stayed a gap.

**Fix.** An entry is anchored only if its author has the receipt, or it is safe or written off.

**The third way was not reproduced.** On real processes with six phones, 100 blank servers were killed, one at each 20 ms of their first 2 s. No gap was left. That site was not upgraded from 0.6.0.

**Tests.** `TestFullPhonesKeepAnIndexWhileItsAuthorIsAwayThroughTwoServers` and `TestFullPhonesKeepTheIndexOfAnOutsideWriteThatIsNeverSafe`.

**Cost.** At a full site, such indexes now stay on phones, up to a quarter more than the budget. Beyond that the oldest go, and the gap can still happen.

## Beyond that quarter

Four full phones with budgets of 300 kB were sent the index of 6,000 API writes. The server was replaced, and every write was sent again. 3,640 positions stayed listed as missing.

**Tried: keeping every such index.** No gap was left. But phones' live records grew from 108% of the budget to 120%, and would grow with no bound. That is R17 made worse, so it was left out.

**No rule meets all three promises.** A full site must go on taking writes, and a phone's room is bounded. Once an index is dropped, a position whose write was sent again looks just like one whose write was lost.
To call it no gap would hide a loss. An operator can write it off.

So it is a limit of promise 4. `TestAFalseGapFromDroppedIndexesLosesNothingAndCanBeWrittenOff` holds the remedy.
