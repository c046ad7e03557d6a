# N4100. Each patient who was given a bag reads every bag of its donation

**Found by** a variant of [S57](S57-replacement-runs-out-of-memory.md), on real processes.

**How it shows.** 1,500 bags under one donation number were each given to another patient in care. The first board was refused after a minute, twice. The server took 160 MiB. With 2,000 bags, each such patient's row takes about 0.06 s, and is folded again at any write on any bag.

**Cause.** A label may be a slip for any other of its donation, so `blood.Review` places them all before it looks at one.

**Fix.** None. Working out once whether each label is whole saved two fifths of the time. To share one donation among many folds needs its lazily folded state to be safe on several goroutines, and its reads to be noted for each fold.

**Test.** `TestARecipientsRowCostsTheSameInALargeDonation` is expected to fail.
