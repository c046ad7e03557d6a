# `rehearse` hung while a mirror caught up

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** A rehearsal of 1 s had not ended after 120, while a mirror made its first copy at 128 kbit/s.

**Cause.** A rehearsal makes way for the live server's transfers, and counted those to mirrors, which take none of the phones' air.

**Fix.** It counts only transfers to and from phones.

**Test.** `TestAMirrorsTransfersAreNotOnTheAir`.
