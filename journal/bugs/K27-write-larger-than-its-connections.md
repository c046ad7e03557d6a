# K27. A write that was larger than its connections never became safe

**Found by** the project's own records. **Fixed.**

**It showed** with a body of 300 kB on links that each ended after 100 kB. It was stamped, and after a minute it was still not safe. With 2 MiB, its phone's later writes stayed local for minutes.

| Cause | Fix |
| --- | --- |
| A download started again on each connection. | The phone keeps what came, in memory, and names it by size and hash in `Begun`. A message that starts with those bytes goes on from there, so the server keeps nothing. |
| A copy was packed with whatever else was waiting, and so was other bytes each time. | Copies that were cut are sent again by themselves. |
| A fast link was asked for 256 KiB at once, and a chunk counts only when it is whole. | A cut halves that link's requests, and they grow again as they cross. |
| Keepers change every 10 s, so each began and none finished. | The phones that have got furthest are chosen first. |
| An upload whose receipt was lost came again in full. | If it took several connections, the server keeps it and asks for its last byte. |

**The wrong guess** was that the first three were all. The test passed at thirty phones only because none had been timed, and the first to be timed stayed the keepers.

**Tests.** `TestAWriteLargerThanAnyConnectionBecomesSafe`, `TestAFastPhoneIsAskedForNoMoreThanItsConnectionsCarry`, `TestALongUploadIsNotSentAgainForWantOfItsReceipt`. One of them fails with any row left out.

**What is left.** A phone's writes are stamped in order, so later ones wait for as long as the upload takes. A phone that is restarted, or a sync's share that is planned afresh, starts again.

**Cost.** One more kind of message, sent only after a cut in mid-download. A phone may hold up to eight part-downloads until a connection has lasted ten minutes.
