# A rejected record kept phones from erasing themselves

**Found by.** An independent tester (a model).

**How it showed.** A revoked server's record was rejected. The phones with a copy could never retire, and went home from the closing with the mission's records.

**Cause.** An excluded run was released only when each of its events was in the history.

**Fix.** A leaver's run is released despite rejected events, once the operator's acts are safe or the site is closed. Phones that stay keep it, since it can still be accepted.

**Test.** `TestOnlyALeaverGivesUpARejectedRecord`.

**Cost.** If every phone with a copy leaves and the server then dies, the rejection cannot be undone.
