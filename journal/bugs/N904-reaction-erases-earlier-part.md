# N904: a reaction to a second part of a bag took the first out of the balance

**Found by** an independent tester (a model). The fix of X17 caused it.

**How it showed.** A child had 150 ml, and 20 ml two hours later with a rash. The balance said 20 ml, with no alert.

**Cause.** Any record with a reaction was taken to restate the one before it.

**Fix.** Another volume at a later time could be either, so both count, and an alert asks.

**Test.** `TestAReactionToASecondPartLeavesTheFirstCounted`.
