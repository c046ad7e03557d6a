# N944: a step of the clock stops a phone passing on what it has just saved

**Found by** the simulator, at seeds 41013526, 59000040 and 59000061. **Fixed.**

**Cause.** A phone keeps its last 12 s of saved writes to post if the server dies, and timed that by the calendar. After a step forward it dropped them, so colleagues lacked them for the outage, and said so.

**Fix.** It goes by the monotonic clock. **Test.** The story `live-saved-news-outlasts-a-clock-step`, which failed before. **Cost.** A phone that sleeps keeps them for longer.
