# N134. A saved write that a revocation excluded never came to review, after one failed read

**Found by** the simulator, while seed 1762 was being shrunk: the shorter story hung for another reason than the long one.

**It showed** as phones that never erased themselves at the close. Worse, the write was in neither the history nor the review, though `except` counted it.

**Cause.** A phone leaves out of its answer a run that it cannot read. The server asked each connection once, so the run waited for that phone to reconnect.

**Fix.** What was answered with nothing is asked for again every 30 s, while the phone says that it has it. That goes for the shares of void pages and a revoked phone's runs too.

**Test.** The story `excluded-run-unreadable-for-a-moment`.

**Cost.** One small request each 30 s for each thing that a phone can never read.

**Left.** An answer with some of a page's void shares, and not all, is not asked for again until the phone reconnects.
