# R29: only clocks ordered a record that was far back

**Found by** a review of the project's records. **Fixed.**

**It showed** with two leaders. The older one's reading could be the latest, and raised no alert once 32 others, or eight terms, were listed after it.

**Fix.** The last reading of every term is weighed too, unless one of the latest is known to follow it. Abridged charts keep those readings.
Beyond eight terms, a record is in doubt if its server had not heard of the other's term.

**What that left.** The newer leader may have heard of the older's term, and then open eight more while the older still leads. Nothing stored tells that from eight restarts.
An alert on every record over eight terms back would fire on ordinary days. Each opening could note how far the ninth term had come, but an API write could then never replace a record beyond that. The second was not built.

**Tests.** `TestAnotherLeadersReadingIsInDoubtHoweverManyAreListedAfterIt`, and the next.

## An attempt that failed

The fold was made to believe no clock beyond eight terms. The open case then had its alert, and the fold's other tests passed.
But on one server with nine plain restarts, three of six pairs of records gained a false alert: an API caller's triage, its vitals, and vitals from a second phone. Stored charts would gain them at the upgrade.
The later record names the same eight terms in both histories, and each opening says that it had heard of the old one. So a rule that alerts in one alerts in both. It was not kept.

`TestARecordReplacesOneFromManyRestartsAgoWithNoAlert` now guards the ordinary case for one author.
A second phone's triage is in dispute after nine restarts with or without this change, if it was not written from a chart.

## The fix

The missing evidence is now stored. Once a term has six later ones, the server notes on the roster how far it came (key 330, `roster/oldends.go`), and notes that again if it ever turns out to have more.
The difference between two notes is exactly what no server in between knew of, so only those positions are in doubt, and only against records stamped before the second note.

The objection above, that an API write could never replace such a record, is met by putting the term's own position in the note: a write that is stamped after it settles the alert.
To note only what comes late would be smaller, but a rebuilt server learns everything late, so it needs the first note to compare with.

**Test.** `TestAnOlderLeadersReadingIsInDoubtThoughTheNewerHasRestartedOften`, through a rebuild and until a new reading clears it.

**Cost.** One small record of the roster for each term after the sixth. Records from before the upgrade have no note, and read as they did.
