# K44. An old disk honoured a revoked token until a phone came

**Found by** the project's own records, as a stated limit.

**It showed** as a chart, read with `partial` and a token that a replacement had revoked, from the old server when that was switched on where no phone could reach it.

**Cause.** Only phones bring revocations, and nothing waited for one.

**Fix.** Until a phone that was enrolled before its term has reached it, a server answers 503 to a token or sign-in from before its start, on every route that shows a record or makes an act. A token that was made since is not held up, nor is a command at the server, nor a site that is closed or has no phones.

**Not fixed.** Writes are still taken, since care never waits. The first phone may itself lack the revocation. A revoked phone that is first to reach such a server is still served, and its writes are flagged later: to wait for a second phone would leave a lone night nurse with no charts.

**Test.** `TestAnOldDiskServesNoRecordToAnOlderTokenUntilAPhoneHasCome`.

**Cost.** A server cannot tell an old disk from a restart. So after any restart with no phone in reach, programs cannot read until one comes. With phones awake, that is the second or two that they take to reconnect, for which a request is held.
