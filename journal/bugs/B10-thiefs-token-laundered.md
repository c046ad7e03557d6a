# B10. A thief's token became the site's own

**Found by** an independent tester (a model).

**It showed** when a stolen phone was the first to reach a blank server. The token worked there after the revocation came, and on every later server.

**Cause.** The server copied each token on the roster into its folder, and recorded each file that the roster lacked. Voiding the record made the roster lack it.

**Fix.** Grants are no longer copied into the folder. Folders already have such copies, so a hash that only a void record has is neither honoured nor recorded (`Roster.TokenVoid`). `token --list` and `--revoke` read the roster, from the disk if no server is running.

**Test.** `TestAThiefsTokenEndsWithHisServersRevocation`.

**Cost.** With no server running, `token --list` opens the store. A token that 0.5.0 has already recorded again stays valid: look for it in `token --list`.
