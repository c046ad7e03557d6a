# After a pause, phones that were off shift were unheard, and a request got 503

**Found by** an independent tester (a model), and by a review of tests that failed by chance. **Fixed.**

**How it showed.** After a pause of 3 s, `whole` became `caught-up` and a due dose became unknown, until every phone had been back. The request that met the pause could be refused.

**Cause.** The pause ended the roll call. The host notices a pause just before an input, and the next term opened only after it, or 1.2 s later at a site with a spare.

**Fix.** [The roll call carries on](../a-pause-forgets-nothing.md). A lone server opens its next term before it takes the input. One with a spare holds its callers while it looks for another leader, and then answers them or sends them there.
The API's tests had been told to ignore pauses. That setting is gone.

**Test.** `TestTheCallerThatMeetsAPauseIsAnsweredInTheNextTerm`, `TestALoneServerTakesTheWriteThatMeetsAFreeze`, `TestASiteStaysWholeThroughAFreezeWithAPhoneAsleep`.

**Cost.** At a site with a spare, a read just after a pause waits 1.2 s. A server that has been replaced in a pause, and has not heard of it, goes on saying `whole` as of its old `as_of`, as one that is cut off does.
