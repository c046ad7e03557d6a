# R29: only clocks ordered a record that was far back

**Found by** a review of the project's records. **Fixed in part.**

**It showed** with two leaders. The older one's reading could be the latest, and raised no alert once 32 others, or eight terms, were listed after it.

**Fix.** The last reading of every term is weighed too, unless one of the latest is known to follow it. Abridged charts keep those readings.
Beyond eight terms, a record is in doubt if its server had not heard of the other's term.

**Open.** The newer leader may have heard of the older's term, and then open eight more while the older still leads. Nothing stored tells that from eight restarts.
An alert on every record over eight terms back would fire on ordinary days. Each opening could note how far the ninth term had come, but an API write could then never replace a record beyond that. Neither was built.

**Tests.** `TestAnotherLeadersReadingIsInDoubtHoweverManyAreListedAfterIt`, and the next, whose last check is expected to fail.
