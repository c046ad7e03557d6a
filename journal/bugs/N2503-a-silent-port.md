# N2503. A stopped server was said not to answer

**Found by** one chance failure of `TestRestartKeepsHistoryAndFingerprint`.

**Cause.** A server leaves its control port's number in its folder. If another program takes that port and says nothing, a command times out, and took that for a server that hangs. That the port had been taken was inferred from the message.

**Fix.** After such a timeout, a command asks whether any process has the folder.

**Test.** `TestASilentPortIsAHungServerOnlyIfAProcessHasTheFolder`, which fails without the fix.
