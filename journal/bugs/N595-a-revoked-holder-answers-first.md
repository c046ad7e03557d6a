# N595. A good write stayed in review because a revoked holder brought it first

**Found by** the soak, at seed 3250537.

**It showed** as two servers with different histories from the same phones. One had a write in its history. The other listed it as a gap, and held it for review.

**Cause.** What a phone was known to have written before its revocation is believed, unless the holder that brings it is revoked too. The first server happened to ask such a holder.
Once the write was stored for review nobody owed it, so three trusted holders that carried it were never asked.

**Fix.** The server remembers which writes are in review only because of who brought them. Whenever a trusted holder of one is in reach, that holder is asked.

**Test.** The story `copies-from-a-revoked-holder-come-first`.
