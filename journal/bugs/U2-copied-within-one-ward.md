# A write was called copied with every copy in one tent

**Found by** an independent tester (a model). One phone of "Ward 1" was enrolled as "ward 1", and counted as a second ward.

**Cause.** The rule for comparing wards' names was in `clinic`, which `core` may not import. So `core` compared bytes.

**Fix.** The rule is now `words.WardKey`. Package `words` knows nothing of charts, and has joined the lowest layer. The mesh uses it
for copies, crews and groups. The same mistake was in three more places: what `status` says would be lost with a ward's phones
(too little), the server's list of hubs for each ward, and which phones `missing` says may complete a chart.

**Dropped.** Tidying names at enrolment. That would not mend rosters that are already signed.

**Tests.** The story `copies-in-one-ward-of-two-spellings`, and `TestAWardIsOneHoweverItsNameWasTyped`. The simulator's own check
of copied writes compared bytes too, and now does not.

**Cost.** None in formats. Such a site's writes now wait for a phone of a real second ward.
