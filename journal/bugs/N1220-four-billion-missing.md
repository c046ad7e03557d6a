# N1220: one unreadable file listed four billion records as missing

**Found by** reading the rule for links, beside the fix of R34.

**How it showed.** A phone started without a part of its disk, and wrote. Even once every write was in, the site said "4294967294 records that others name, and that have not arrived", and marked every chart.

**Cause.** Such a start links to the highest possible counter of the last boot, to follow whatever that wrote. The list of skipped counters took that for a real write.

**Fix.** That link, now `event.EndOfBoot`, shows only that the boot wrote something.

**Test.** `TestALinkToTheEndOfAnUnreadBootListsOnlyTheWritesThatWereMade`, which was seen to fail.
