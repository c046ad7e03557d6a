# N397. The independent check took a sound early chart for a broken promise

**Found by** a run of the check with seed 9302, from 0.5.0. **Fixed** in the check. The product was right.

**It showed** as 200 where the check wanted 503, for a chart that lacked one note of 2 MB.

**Cause.** A chart in use that lacks only a large attachment is served early, with `large_missing`. But the server must know that the body is large, which a receipt's index does not say. Phones are sent an index that does when they sync. So the answer turns on whether one synced in the moments after the write, and is nearly always 503. With a pause of 8 s there it was 200 in two runs of two.

**Fix.** The claim of 503 is now made of `?complete`. A plain read must give 503 too, or else a chart that is `partial`, says `gaps`, counts one missing entry and one large one, and has exactly the expected lines. Those are the missing note, by id, position, kind and author, and then each other note with its body.

**Test.** `TestAChartThatLacksAnAttachmentMustSayJustThat` plants 14 faults in such an answer.

**Cost.** None.

**Not explained for sure.** A second run of that seed, with the old claim and on an overloaded machine, got its 503 but broke two other claims. The last of the heavy backlog's six bodies of 2 MiB stayed stamped for two minutes, and became safe as soon as a second new phone had joined. `status` counted it as unsafe throughout, and nothing was lost. That is how [a lack of room for large bodies](../../docs/internals/design.md#shares-and-room) shows, but the record does not have the server's count of room, and the run was not repeated.
