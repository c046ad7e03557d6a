# K7. Some recovered bodies never got their three copies back

**Found by** the project's own records. **Fixed.**

**It showed** after a rebuild that got only the essentials or slices of a page, in over 256 stretches. On real processes, 2,400 allergies stayed on one phone and the server, and went with them.

**Cause.** A phone took on a duty only for a run that has every body, and duties are named by position.

**What failed first.** Copying each stretch under a seal of its own. A page's 36 KB became 1.3 MB on each keeper, and 26 KB in each of its reports, so at about 40 such pages the keeper could no longer connect.

**Fix.** What is left of such a page, its *remnants*, goes to three phones as it is stored, under the seal that it has. The server first joins the slices into one, since each has the whole index. A phone keeps a remnant as a duty, and names it by seal and hash in a message of its own. It counts for a page only while it keeps all that the server has of it, so a late slice makes the page thin again. The duty ends when the whole page is safe, or a remnant with more comes.

Such bodies also kept any phone that named them from retiring, and were counted as lost with the server. Both now go by the remnants.

**Later.** `phones_needed` had left remnants out, and now counts them. A site with custody off, which only drills and the simulator can make, had copied no page in over 16 stretches. It now copies those as any other site does, and never releases them.

**Tests.** `lonebodies_test.go`. `TestWaitingForPhonesCostsNoMemoryForEachHole` had demanded that those bodies stay thin, and now demands their copies.

**Cost.** Two messages, and about 30 bytes a page in a keeper's list. While phones are expected, remnants leave a quarter of each room. At first they always left a sixteenth, which was [N4251](N4251-recovered-scraps-get-no-room.md). A page that ends in under 256 stretches, and never whole, keeps any remnants that were already sent. The simulator's pages are too small to have any.
