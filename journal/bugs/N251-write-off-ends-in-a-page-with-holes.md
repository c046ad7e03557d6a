# N251. A write-off could end while its page still lacked entries

**Found by** a review. N181's fix caused it.

**It showed** in a test. The start of a page was written off while nothing more of it was known. That start came back, with an index which showed that the page went on.
The write-off ended, and with it the mark by which an order there is known to lack its doses (N98).

**Cause.** The server asked whether all that was written off in the page was back, and not whether all of the page was.

**Fix.** It asks the second.

**Test.** `TestAWriteOffStandsWhileItsPageLacksEntriesThatWereNotKnownOfThen`.

**Cost.** None.
