# N1117: a continued order can fall due later than at its sender (open)

**Found by** the judge of drawn referrals, on seed 6005326: one story in about 40,000.

**How it shows.** A patient has three orders for insulin at once, and goes to and fro between two sites. One that has had no dose is
continued for a second time. It is due at the sender, and 934 minutes later at the receiver.

**Cause.** Not established. A scheduled order waits after a dose of its drug that belongs to no other course, so a dose may have lost
its course on the way. No fix has been tried.

**Test.** `TestAnOrderThatIsContinuedTwiceBesideOtherCoursesOfItsDrugIsDueWhenItWas`, which is expected to fail.
