# N2500. A spread copy was never released

**Found by** a soak: about one schedule in 2,000. Nothing was lost.

**It showed** as a phone that still carried a stretch when the site was at rest.

**Cause.** A site had five phones, of which one kept everything readable, and so took no shares. Four shares made a page sound, so no further phone was asked for a plain copy. They could never make it thick, so the spread copy was wanted for ever.

**Fix.** At a site of under five phones, a page that is not thick goes to every phone, which ends its spread copies. That now holds wherever fewer than five take shares.

**Turned down.** Releasing the copy once its page is sound, which takes protection from the sites that have least. Also having the judge excuse it, as was first thought right.

**Test.** The story `spread-copy-of-a-page-that-cannot-be-thick`. Of 60 seeds, 51 failed before and none after.
