# V14: a slow server misdated the log and the report's day

**Found by** an independent tester (a model), on 0.7.0.

**How it showed.** With the server four days slow, and outvoted, an export was logged four days ago, and `report` gave that day as today.

**Cause.** Both used the time that was made for `as_of`, which phones cannot vote forward.

**Fix.** The log, reports, lists, referrals and a phone's time of joining use the time of the clocks that agree. An entry that is made before the vote, such as the sign-in that unlocks a standby, is dated anew if the vote comes before it is numbered.
`Believed` was not used, since with no vote it follows the stamps of an earlier fast clock.

**Test.** `TestAnOutvotedClockDatesNothingInTheAccessLog`.

**Limit.** While no two clocks agree, the server's own stands.
