# K44. An old disk honoured a revoked token until a phone came

**Found by** the project's own records, as a stated limit.

**It showed** as a chart, read with `partial` and a token that a replacement had revoked, from the old server when that was switched on where no phone could reach it.

**Cause.** Only phones bring revocations, and nothing waited for one.

**Fix.** Until a phone that was enrolled before its term has reached it, a server answers 503 to a token or sign-in from before its start, on every route that shows a record or makes an act. A token that was made since is not held up, nor is a command at the server, nor a site that is closed or has no phones.

**Its writes** were still taken, and then passed for any other's. Each write now has 31 bits of its token's hash in its `after` (`event/tokentag.go`), and a token's revocation lists the positions that its server knew of, as a phone's does. When the revocation comes, the writes that it did not know of are flagged on the roster: they read "(after it was revoked)", and are under `except` and in review until they are accepted. That also covers an old leader that never stopped, and a first phone that lacked the revocation.

**No fix can refuse them, or a revoked phone that comes first.** Take a server that restarts on its newest disk, with one night nurse's phone in reach, or a lab's program. It must serve them: promise 5. Now let another server have revoked that phone or token meanwhile, known only to phones that are away. This server's disk and messages are the same in both, so it does the same. It says that it has not heard the other phones, and is not `whole`.

**The first fix** kept each write's token on the disk of the server that took it. If that died, or became a spare, before it heard of the revocation, nothing was flagged. With the token in the write, any leader flags it: `TestARevokedTokensWriteIsFlaggedThoughItsServerDiedFirst`.

**A console's sign-in** is ended by name, and its hash was on no roster, so its writes were never flagged. Before its first write the roster now gets its hash, its name and the sign-outs that its server knew of, under key 111.
Any other sign-out of that name counts as its revocation: `TestABrowsersWriteAfterASignOutIsFlaggedThoughItsServerDiedFirst`, `TestTheRosterNamesABrowserThatWrites`.

**Tests.** `TestAnOldDiskServesNoRecordToAnOlderTokenUntilAPhoneHasCome`, `TestWhatARevokedTokenWritesToAnOldDiskIsFlagged`, `TestOnlyWhatATokenWroteUnknownToItsRevokerIsFlagged`, `TestAnOldDiskThatServesARevokedPhoneIsNotWholeAndFlagsItLater`.

**Cost.** A server cannot tell an old disk from a restart. So after any restart with no phone in reach, programs cannot read until one comes. With phones awake, that is the second or two that they take to reconnect, for which a request is held. Each API write has about 4 more bytes of index, and takes up to 16 of memory.
As with a phone, a revocation in a rebuild also flags the token's sound writes that no heard phone had shown to exist, until they are accepted. Writes that 0.5.0 stored name no token.
