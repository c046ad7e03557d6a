# X17. One bag counts twice

**Found by** an independent tester (a model). A bag of 300 ml that two phones recorded, or that was recorded again to add a reaction, counted as 600 ml.

**Cause.** The balance added up records, and not bags.

**Fix.** `blood/repeats.go`. In those two cases only the later volume counts. Any other second volume counts twice and says so in an alert.

**Not taken.** Counting every bag once. A child is often given one bag in parts, and staff would have had no way to make that right.

**Test.** `TestABagThatIsRecordedTwiceCountsOnce`.

**Cost.** The new alert `repeat`, which a bag given in parts draws too.
