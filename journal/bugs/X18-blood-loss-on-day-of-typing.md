# X18. Blood loss counts on the day of typing

**Found by** an independent tester (a model). 1,500 ml that were lost 30 hours ago were in the last 24 hours' balance.

**Cause.** Packs went by the operation's end, and fluids by the note's time.

**Fix.** Both use `Record.Ended`.

**Test.** `TestBloodThatIsLostInTheatreCountsOnTheDayOfTheOperation`.
