# N4. A kit that was made on a fast clock put the site's time ahead

**Found by** an independent tester (a model).

**It showed** as `whole` as of 8 h in the future, on a chart that lacked an allergy. Every prompt dose raised `late`.

**Cause.** A clock that was before the kit's date was taken to be unset, however many phones agreed with it.

**Fix.** Two clocks that agree outrank the kit's date, as in N3.

**Test.** `TestAKitFromAFastClockDoesNotPutTheSitesTimeAhead`.

**Cost.** None.

**Left.** Terms are numbered by the site's age, so they do not follow the clock until the kit's date has come. That is one of K15's cases.
