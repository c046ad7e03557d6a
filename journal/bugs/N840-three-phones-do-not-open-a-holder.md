# N840: three phones do not open a holder's copies if one missed a change of kit

**Found by** an independent tester (a model). 0.7.0 has it too.

**How it shows.** Every kit is lost. Two holders and a phone that was off during a change of kit give none of the later records. The gap is listed.

**Cause.** The copies need three shares of the new kit's key, and the third phone has only a share of the old one's.

**Designs that were worked through, and not built.**

- Let an old share stand for the third. The old kit makes every old share, so its thief would need only two phones.
- Keep the old key until every phone has followed. The old kit and one holder would then read new records.
- Leave the absent phone's new share with the others, encrypted to its enrolled key. That is sound for folders. But a browser's rescue file would have to carry that private key unlocked, and whoever found the file could pose as the phone. A separate key for this, made at enrolment, would work, for new enrolments only. It also puts one share for each absent phone on every phone.

**Fix.** The third design, with a key that cannot pose as the phone: its signature of one fixed sentence. The first half of that goes on the roster, at enrolment or when the phone first meets this release.
From that half, any server can work out a point to encrypt to. After a change of kit it leaves the shares of each absent phone that is not revoked. A rescue file has the signature, and the others' parcels, outside its box.
A plain second key would have needed 64 more bytes of signature, or a thief with the old kit could have put his own on the roster.

**Test.** `TestThreePhonesOpenAHoldersCopiesThoughTwoMissedAChangeOfKit` replaces the one that was expected to fail. It tries folders and files, a replacement, an upgrade, a revoked phone and the old kit.

**Cost.** About 45 bytes of roster for each phone, and 80 for each phone that is away at a change. Rescue files are of a new version.

**Limits.** A phone that has met no server since 0.7.0 has published nothing. One that drops its link at the moment of the change has its shares left up to 10 s later.
