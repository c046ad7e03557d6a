# N1361: an idle mirror gets a picture's body up to two minutes late

**Found by** an independent tester (a model). **Fixed.** Nothing was lost unless the site went in those minutes.

**How it shows.** A picture's record reaches a mirror ahead of its body. If nothing else is written, the body follows only with the mirror's next idle sync. A spare has it in seconds.

**Cause.** Records are sent to a mirror unasked, and large bodies only in a sync. A mirror that saves data syncs every two minutes while nothing changes.

**Fix.** A server that stores any large body tells its mirrors so (`SyncSoon`), and they sync within three seconds. To push the body would have sent it twice whenever a sync was planned meanwhile, since a sync's end vouches for all that came before it.

**Test.** `TestAnIdleMirrorIsSentAPictureAsSoonAsItsBodyHasCome`.
