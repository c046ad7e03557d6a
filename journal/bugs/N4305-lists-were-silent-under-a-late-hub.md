# N4305: lists did not say that their hub was holding posts back

**Found by** an independent tester (a model), who checked [the fix for narrow channels](N1190-a-narrow-channel-starved-care.md). That fix made it worse.

**How it showed.** On apps with no ward colleague in use, a discarded bag stayed in stock for up to 88 s, and Find missed a new patient for up to 142 s, under the plain banner. A request was off an open worklist for up to 55 s. Before that fix it was 25, 81 and 33 s.

**Cause.** The banner knew only of a subscription's first backlog, and of the ward's unheard phones. And a worklist's requests were held back like other wards' blood.

**Fix.** The banner says that the phone is still fetching once its hub has said for 3.9 s that more posts wait, or has left a `Watch` unanswered for that long. An app that has shown a worklist is sent its requests with its ward's care.

**Tests.** `TestListsSayThatTheyAreBehindWhileTheHubHoldsPostsBack` failed before. `TestAMemberTellsItsHubOfAnOpenUnitAndWaitsForEachTopicThatMayBeHeldBack` has the worklist. The tester's script was not run again.

**Cost.** The banner also shows while a busy hub is merely that late.

**Left.** A phone that is sent nothing learns of that only from its next `Watch`, so the banner can take 14 s. A hub's own app does not say that another hub is late.
