# The stalled body of a refused request was awaited for ever

**Found by** an independent tester (a model), before 0.9.0 was released. **Fixed.**

**How it showed.** A request with no token, or to a mistyped route, whose body stalled got no answer and was never cut off.

**Cause.** Only handlers that read a body set a deadline. Go's server reads the rest of a short body before it sends a refusal.

**Fix.** The server gives every request a minute to arrive. A handler that reads an upload extends that, as before, and it ends once the request is in.

**Tests.** `TestAStalledBodyThatNobodyReadsIsCutOff`, and `TestARequestThatHasArrivedOutlastsTheTimeToSendIt` for long answers.

**Cost.** None is known.
