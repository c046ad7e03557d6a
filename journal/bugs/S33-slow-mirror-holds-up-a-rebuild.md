# A mirror on a slow link held up the whole rebuild

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** With a mirror at 128 kbit/s, a replacement had 3,272 of 36,020 records after 90 s, while six phones that had them all stood idle. With the mirror off it was whole in a second.

**Cause.** Every mirror was taken to be on a cable, so the planner waited for it. Its speed was measured, but only against other mirrors.

**Fix.** [A mirror goes by its link](../a-link-is-as-fast-as-it-measures.md). Its speed is held against the phones', and it is waited for only if it is near and not slow. A page that any slow holder has begun is given up once quicker ones can send it.

**Tests.** `TestOnlyAMirrorOnACableIsWaitedFor` and `TestASlowHoldersPageIsGivenUpOnceQuickerOnesCanSendIt`.

**Cost.** What a slow holder had sent of such a page may cross twice.
