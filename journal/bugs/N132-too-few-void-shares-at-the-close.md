# N132. Phones with too few shares of a revoked server's page do not erase themselves at the close

**Found by** the simulator, seed 1762, once it drew closings. **Open.**

**It shows** as phones that stay "Not erased yet". Nothing is lost. It takes a page that a revoked server stamped unseen, that is left only as shares, and the loss of so many phones that those do not decode.

**Cause.** Such positions are void. They cannot be written off, and their events cannot be reviewed, so nothing releases them.

**What a fix needs.** N131's fix does not carry over. It lets a phone go once the server has its symbols on its disk, but the symbols of void pages are gathered in memory only. To release these would destroy what a late phone could complete, and those may be saved writes. They need a place on the server's disk first. That has not been tried.

**Test.** `TestPhonesWithTooFewSharesOfAVoidPageEraseThemselvesAtTheClose`, which is expected to fail.

**A like case.** A phone that has the only copy of records whose term's opening is lost does not erase itself either. No server can check them, so no archive can have them (seed 26000210).

So it is with a phone that has only the index of void records whose bodies are gone (seeds 70003128 and 70003218).

**The simulator excuses these phones alone**, and those with void traces only once the review is empty and the history has all that any phone can give. The expected-to-fail story turns that excuse off.
