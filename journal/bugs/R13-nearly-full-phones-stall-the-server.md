# R13. 2,000 nearly full phones stall the server

**Found by** a review of the project's own records. A backlog had taken 200 s to come in, and 0.5.0's server had reached 3.4 GB. **One stall is found and fixed. Such a rebuild is still slow, and was repeated only with a shorter history.**

**Repeated smaller.** The machine was too busy for all of `ten-times`. It ran with its 2,000 phones, none of them native, 3.6 million writes and budgets of 0.7 MB.
The history went in at about 15,000 writes a second as far as 3.4 million. Then it stopped, and the drill gave up on a phone that had waited two minutes for a stamp.

**Cause.** Before a keeper with no room for a whole page is sent part of it, the server looks for twelve others that have the room. Where few do, a round of copies tries every phone, and each try visited every other.
That is four million visits in each round, on the loop that stamps. It was over nine tenths of the loop's time in most profiles of the next four minutes.

**Fix.** A round looks once for each page, and again only after it has used one of those with room. It sends what it did before.

**Test.** `TestARoundOfCopiesAmongNearlyFullPhonesDoesNotStallTheServer` takes under a second, and minutes without the fix.

**The same drill, with the fix,** kept every promise for 4.6 million writes, with the full backlog of 720,000. This is one run, at a low priority and a load of 70 to 140. The server had four cores, and its limit of memory was raised so that the peak could be seen.

| Charts in use | Every event | Backlog safe | Server's CPU; its loop's | Peak memory |
| --- | --- | --- | --- | --- |
| 98 s | 149 s | 186 s | 384 s; 65 s | 969 MiB |

Late in that rebuild, two thirds of the CPU went on compressing parts of pages afresh, for keepers with no room for a whole one.
The memory is within 1 GiB by little. With all 12 million events and ordinary budgets, an earlier build took 1,043 MiB.

**Wrong guess.** Two earlier runs had also given up on a phone, after 65,536 and 1.6 million writes, and were put down to the machine's load. They had no profile, so whether they met this is not known.

**Parts of pages are now shared.** Each keeper had been sent as much of a page as it had room for, so no two parts were alike. A keeper with no room for the page is now sent one block of 4,096 entries at a time, and a round compresses each block once.
`TestAPageIsCompressedOnlyOnceMoreForKeepersWithNoRoomForAllOfIt` counts that work: each entry was done three times over, and is now done once. It measures neither time nor memory, and the drill was not run again. Such a keeper needs up to four rounds for what took one.

**What is left, and its test.** In simulated time, 2,000 roomy phones had a backlog of 100,000 safe within a second. With budgets of 480 kB they took almost none of it, and the server's rounds of copies took 13 s of its loop in 3 s.
Each round offers all of the backlog to every phone, though it has no room, and works out afresh what is short after each.
`TestRoundsOfCopiesCostLittleWhileNoPhoneHasRoom` is expected to fail: with 200 such phones the server allocates 208 MB a second. It passes if a round leaves out the phones that have no room.
That was tried only to check the test, since other rules go by the same list of keepers. The test says nothing of the peak of memory.
