# R10: a rebuild ended in gaps, with no write lost

**Found by** a review of the project's records, in the limits of N581's fix. Both known ways were then reproduced.

**Cause.** A full phone drops an index once it is told that the entry is anchored. A server said that of every earlier term, and of every write from the API or a holder, on no evidence.
The write was then sent again to a later server, and its first position stayed a gap.

**Fix.** An entry is anchored only if its author has the receipt, or it is safe or written off.

**The third way was not reproduced.** On real processes with six phones, 100 blank servers were killed, one at each 20 ms of their first 2 s. No gap was left. That site was not upgraded from 0.6.0.

**Tests.** `TestFullPhonesKeepAnIndexWhileItsAuthorIsAwayThroughTwoServers` and `TestFullPhonesKeepTheIndexOfAnOutsideWriteThatIsNeverSafe`.

**Cost.** At a full site, such indexes now stay on phones, up to a quarter more than the budget. Beyond that the oldest go, and the gap can still happen.
