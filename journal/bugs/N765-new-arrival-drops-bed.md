# N765. A late New arrival drops the return's bed

**Found by** the judge of clinical truth, in seed 32005030. In an outage, a discharge was typed from paper on a phone whose clock was set back. The patient came back to a bed in another ward. Eight hours later a form's "New arrival" left them with no bed, and no alert. 0.7.0 does the same.

**Cause.** Until it had a stamp, the discharge seemed to be dated ahead, and showed as a plan. So the move's form asked nothing, and named the open stay. The stamp then made the discharge real. The move's author had held it, so the move passed for the old stay's paperwork.

**A wrong guess.** The first report had it that the other ward's phone had not heard of the discharge. That case was right all along.

**Fix.** Whoever was shown a discharge as a plan did not know of it, as was already so for a disputed one (`stays.shownAsPlan`). Their care goes under To sort.

**Test.** `a-new-arrival-drops-the-returns-bed.json`, in `TestStoriesThatOnceFailed`.

**Cost.** None known.
