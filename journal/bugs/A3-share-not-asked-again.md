# A3. A share whose read failed once was never asked for again

**Found by** an independent tester (a model).

**It showed** as a safe photo that stayed missing, with two sound phones connected.

**Cause.** What a phone had given was counted for each page. Its answer left out one photo's share and had the others, so it seemed to have given everything.

**Fix.** It is counted for each block, and so is what a phone has failed to give.

**What failed.** Counting by position alone hid a second seal of the same page, which an older test caught. The first version also crashed if a block proved needless during a decode that then failed (seed 3160).

**Test.** `TestAShareThatAnAnswerLeftOutIsAskedForAgain`.

**Cost.** A phone may be asked for a few more symbols than needed of a page that is in parts.
