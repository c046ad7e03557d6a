# N840: three phones do not open a holder's copies if one missed a change of kit (open)

**Found by** an independent tester (a model). 0.7.0 has it too.

**How it shows.** Every kit is lost. Two holders and a phone that was off during a change of kit give none of the later records. The gap is listed.

**Cause.** The copies need three shares of the new kit's key, and the third phone has only a share of the old one's.

**Designs that were worked through, and not built.**

- Let an old share stand for the third. The old kit makes every old share, so its thief would need only two phones.
- Keep the old key until every phone has followed. The old kit and one holder would then read new records.
- Leave the absent phone's new share with the others, encrypted to its enrolled key. That is sound for folders. But a browser's rescue file would have to carry that private key unlocked, and whoever found the file could pose as the phone. A separate key for this, made at enrolment, would work, for new enrolments only. It also puts one share for each absent phone on every phone.

**Done.** The advice was "name three of the site's phones", which had been done. It now names the phones that do not count. Any third phone that has followed the change opens the copies, and so does the new kit.

**Test.** `TestThreePhonesOpenAHoldersCopiesThoughOneMissedAChangeOfKit`, expected to fail.
