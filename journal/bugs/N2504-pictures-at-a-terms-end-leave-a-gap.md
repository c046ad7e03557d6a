# N2504. Pictures at the end of a term left a false gap

**Found by** a tester, with 80 pictures on slow links. No release has it.

**It showed** as `gaps` for good, with every phone heard and every write in the history. The server had been restarted, and was destroyed a few seconds later.

**Cause.** A server puts on the roster how far a term came if it lacks that term's last entry. It took a picture that awaited its blob for such a one. That picture, and the entries before it, were on its own disk alone. So the roster proved positions that no phone could name. Their authors sent those writes to the replacement, which stamped them anew, and could not tell that they were the missing ones.

**Fix.** A picture whose record is held is no lost end, unless it has been written off.

**A wrong guess** was that a receipt had shown the old term's end ahead of its index. A trace of what extends the replacement's extent showed the roster in all four failing runs.

**Turned down.** Announcing the end once three phones have its index. Every restart with a picture in flight would then write a record, for a hole that the page's own index keeps.

**Test.** The story `pictures-at-the-end-of-a-term-leave-no-gap`. All of 6 seeds failed before, and none after.
