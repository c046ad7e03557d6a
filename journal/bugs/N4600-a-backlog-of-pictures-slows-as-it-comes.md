# N4600: a backlog of pictures slows as it comes in

**Found by** a review (a model) of why an earlier tester's script ran out of time. **It is open.** Nothing is lost, and no answer is wrong.

**It showed** when 60 phones each took 54 photos of 300 kB with no server, and a replacement then started. The links took no airtime. Both builds ran side by side on a busy machine, twice:

| | 0.8.0 | 0.9.0 (`2be14f5b`) |
| --- | --- | --- |
| All 3,240 pictures stamped | 61 and 63 s | 176 and 231 s |
| The server's CPU | 107 and 98 s | 385 and 418 s |
| Its peak memory | 576 and 565 MiB | 669 MiB |
| All their records stamped (second run) | 63 s | Within 47 s |
| The slowest of the allergies that were written meanwhile, until safe (second run) | 16 s, of 4 | 1.7 s, of 15 |

The rate falls from about 30 pictures a second to 12. A 20 Mbit/s channel carries 8, so on Wi-Fi this shows as load on the server, unless the server is slower than this one.

**Cause,** from a profile and from reading. A picture now [follows its record](../a-picture-follows-its-record.md), so its page exists before it comes. `files.merge` takes it in by reading the decoded page, with all the pictures that it has so far, and writing it again.
The server's loop also reads such pages, to compare resent writes, and surveys sets that have a span for each picture. How much of the delay each of those makes was not measured.

**Tried.** `Trove.firstLacking` works out a page's set again for each picture in it, which was 24 of the loop's 65 s. With that done once for each page, the backlog took 173 s and 374 s of CPU, so the change was not kept.

**Not tried.** Keeping pictures out of the decoded page's file. That changes a stored format and every reader of it, which was too much for the last hour before a release.

**Test.** `TestAPictureThatComesLateDoesNotRewriteItsPagesOthers` is expected to fail. For 32 pictures, the ledger writes 14 times what it keeps.
