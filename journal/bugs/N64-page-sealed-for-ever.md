# N64. A page could be sealed again and again

**Found by** an independent tester (a model), by reading. It was then shown in a test, and not on real processes.

**It showed** as a server that never stopped making one page, where an old scrap overlapped 64 photos that are in no part.

**Cause.** The page looked as if it were in fragments. Sealing added nothing, and storing the result had the page looked at again.

**Fix.** Only a run that adds something has its page looked at again.

**Test.** `TestAPageThatSealingCannotImproveIsLeftAlone`.

**Cost.** Such a page is still sealed once at each start.
