# N973: a list of charts that was asked for in one term passed for a fresh one in the next

**Found by** the simulator, at seed 41016839.

**Cause.** A phone forgets its request when the term changes, and asks again. The server still answered the first request, and the phone took that for the second's answer.

**Fix.** An answer names the term in which it was asked for, and the phone drops any of another term.

**A wrong guess.** The first fix named the term that made the list. That was the new one.

**Test.** The story `list-asked-for-in-an-earlier-term`. **Cost.** Nine bytes on each list.
