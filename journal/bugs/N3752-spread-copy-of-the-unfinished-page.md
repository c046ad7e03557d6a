# N3752: a spread copy stayed while its page was unfinished

**Found by** the simulator, with seeds 2131 and 910025. **Fixed.** It cost a little room, and nothing was lost.

**How it showed.** Phones were set to keep only the charts that they had touched, for seconds. After an outage, one still carried a colleague's write minutes after that was safe.

**Cause.** A spread copy is released once its page is safe in shares, or the phone has the entry itself. Such a phone drops the unfinished page, and an idle site does not finish it.

**Fix.** Only a *strict* phone drops that page, and it has told the server that it keeps nothing for the sake of a raid. The plan of its pages already heeded that, and the release of its spread copies now does too. Any other phone with a scope keeps the unfinished page, so no app gives up a copy. Only the simulator makes strict phones.

**Test.** The story `strict-phone-drops-its-spread-copies` failed with 26 of its first 60 seeds, and now with none. With `strict=no` it passes 40 of 40.

**Cost.** A strict phone no longer has those copies in a raid.
