# The drill called a true promise false, and skipped time while a card was writing

**Found by** an independent tester (a model), who ran `TestASlowCardIsTimedWithNothingSkipped` under pauses: 13 of 558 runs failed, in two ways. Both faults were the drill's. **Fixed.**

**The calendar.** While the drill skips, its calendar stands, but a server's ran on. A sync could so be dated seconds after writes that were yet to be made, and the judge then held the server to those.
Correcting such dates afterwards would have needed a record of every overrun. The servers' calendars now stop with the drill's: they are told first, and started last. That also replaced a loop that kept setting them back while the apps were opened.

**The card.** The drill skips on after 20 real seconds with no progress. It allowed for a full channel, but not for a disk that was still writing. The card now says when a writer has had to wait for it.

| Card, MB/s | Longest time with no progress | Skipped before | After |
| --- | --- | --- | --- |
| 0.05, as in the test | Not measured | None in 120 paused runs | |
| 0.015 | 15 s | None | None |
| 0.01 | 20 s or more | 574 s | None |

**Test.** `TestACardReportsEachBlockThatItIsBehindWith`. A whole drill at 0.01 MB/s was not kept, since that card barely keeps up with the live writes. The calendar has no test of its own, and its failure was not reproduced on this code.
