# N1440. An order that had ended stayed open on another ward's summary

**Found by** one chance failure of `TestWithNoServerAndNoPagesTheWardIsRightAndOthersCanBeTakenOver`. Release 0.8.0 has it.

**It showed** with no server, as an open ketamine order on a summary, though the server had told the phone all that it needed after the stop.

**Cause.** A summary omits a finished order with whatever ended it, and its tally counts both as dealt with. That is right only on a phone that has neither. One that had filed the order kept it, was not sent the stop, and passed over the stop when its page came. It is enough that the app is closed when the order ends, and gets the summary before it reads that page. Reading old pages again with no server could bring an order back in the same way.

The test rarely met it since its link is instant and its clock stands still, so pages are nearly always filed first. Some 300 reruns passed.

**Fix.** The cache notes which entries a summary omits, whether the server cut it or the phone did. An omitted order is on the chart only if all that was omitted after it is there too. To learn which orders are omitted, a request for a summary claims none of them.

A write does not claim to have seen such an order: the first form of the fix did, and `TestAWriteOnASummaryClaimsNothingThatWasLeftOut` caught it.

**Options not taken.**

- Keeping every stop: a dose can end an order too.
- Having the server send the end of each order that the phone claims: a page can be filed while the answer is on its way, or long after.
- Deleting the order: its page can be read again.
- Claiming nothing at all in the request: a chart too long for one answer would never be completed.

**Test.** `TestAnOrderThatEndedWhileTheAppWasClosedIsNotOpenOnASummary`. Its first form passed without the fix, since a backlog of 3,000 records did not delay the pages.

**Cost.** A summary's open orders are sent again with each answer, and each summary's card has a few more spans.

**Left.** A summary that an older release had already got wrong stays so until it is next fetched, or its chart is opened with a server.
