# N3752: a spread copy stays while its page is unfinished

**Found by** the simulator, with seeds 2131 and 910025. **Open.** It costs a little room, and nothing is lost.

**How it shows.** Phones are set to keep only the charts that they have touched, for seconds. After an outage, one still carries a colleague's write minutes after that is safe.

**Cause.** A spread copy is released once its page is safe in shares, or the phone has the entry itself. Such a phone drops the unfinished page, and an idle site does not finish it.

**What was weighed.** Releasing it sooner would give up a copy of a write that only three phones have, which is what spread copies are there to prevent. The simulator demands a release all the same, and was left as strict as it is.

**Test.** The story `known/N3752.txt`, which is expected to fail.
