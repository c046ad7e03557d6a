# N832: a phone that was off never followed a change of kit once an agreeing phone had left

**Found by** an independent tester (a model).

**How it showed.** One of the three phones that agreed was retired. The other shift came back, and went on trusting the stolen kit, whose server could then collect their records.

**Cause.** A phone counted only the agreements of phones that are not revoked now, and a retired phone is revoked.

**Fix.** An agreement stands if only servers of the new kit, or a later one, have revoked its phone (`Roster.CountedFor`).

**What was rejected.** Comparing the positions of the revocation and the change. A thief with the old kit and three revoked phones could put his change in an earlier term.

**Test.** The story `kit-changed-and-an-agreeing-phone-leaves`.

With this fix, the newcomer in `kit-changed` can follow by the agreements alone, so that story no longer caught a phone that ignores its server's kit. `kit-changed-before-most-phones-join` does.
