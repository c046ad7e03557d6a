# N3602: a revocation that waited in a folder ended a later token

**Found by** an independent tester (a model), in the fix for [S18](S18-revoked-name-keeps-a-token.md). A name was revoked on a stopped server, then on the leader, and given a new token. The first server refused that token as a spare, and revoked it for good when it took over with no phone in reach. A mirror would have refused the name for ever.

**Cause.** A stored sign-out stopped every token of its name, and was recorded with no time if no two clocks agreed.

**Fix.** It stops only tokens that are not shown to be later. A spare or mirror goes by the later of its own clock and its leader's. With no phone in reach, a leader does not record one that would end a token which seems later, unless the operator acts on that name again. If it does end another server's token that may be later, that is listed as a clash.

**Tests.** `TestAStoredSignOutThatSeemsEarlierThanATokenWaitsForAPhonesClock` and `TestAStoredSignOutStopsOnlyTheTokensThatWereMadeBeforeIt`.

**Cost.** That folder refuses the later token until it has a second clock: its leader's or a phone's. A token that was made while no two clocks agreed cannot be shown to be later, and must be made again.
