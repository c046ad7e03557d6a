# N2610. A phone with a share of a partly lost page was never sent longer shares

**Found by** the simulator, in 8 of 400 seeds of one story. **Fixed.**

**It showed** as a spread copy that was never released. Its page had been coded while room was short, and stayed thin, with three plain copies, after the phones had room again.

**Cause.** While a phone has shares of other seals, none of its shares grows, so that there is room to replace those. But a share of a page that has lost an entry can never be replaced, and rightly stays, since it may yet help to bring that entry back. So one lost entry stopped the growth of every page on those phones for good.

**Wrong guess.** That the page which stayed thin was the one under two seals. It was any other.

**Fix.** Only shares that can be replaced hold up growth.

**Test.** The story `shares-grow-beside-those-of-a-lost-page`. It failed with 13 of its first 200 seeds, and those now pass.

**Cost.** None.
