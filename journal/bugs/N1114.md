# N1114. A drink stays in the earlier stay's balance, after the care beside it is filed

**Found by** the judge of clinical truth: seed 52002495, only among the 100 stories from 52002400. dadb352d has it too.

**How it showed.** A patient had come back, and their last discharge was typed late, at the same moment as an order and a drink on another phone. Staff filed the order in the new stay. That stay's balance said 500 ml for 600, with no mark.

**Cause.** The app names the stay that it shows, which was still the earlier one. To sort lists no fluids. Since N951 they follow the earliest care that staff have filed, but only those that name no stay did. This was read from the code and borne out by the fix; a trace of the chart was not obtained.

**Fix.** No form asks which stay a fluid is of, so its name is not staff's word. A fluid with a checked clock, dated after the last discharge and no earlier than the filed care, goes with that care.

**Test.** `TestAFluidThatNamesTheEarlierStayFollowsFiledCare`, which plays the stories that failed without the fix.

**Wrong guess.** That N951's last fixes had caused it.

**Cost.** None known. Laboratory results are left as they were, since a late one may well be of the earlier stay.
