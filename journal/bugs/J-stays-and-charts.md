# J5, J8, J9, J10, J14, J16. Stays, places and what a chart shows

**Found by** independent testers (models). **Fixed.** [Named stays](../named-stays.md) has the design.

| Id | Cause | Now | Test |
| --- | --- | --- | --- |
| J5 | Only moves could disagree on a place | Concurrent registrations in two wards raise `place` too | `TestTheRuleOfStays` |
| J8 | A time in the future was taken for a slip, and the record acted at once | A move or a discharge that is dated ahead is a plan | The same |
| J9 | Operations, blood and doses were listed for the whole chart, and orders ended only at the next arrival | They are the latest stay's, and orders end at the discharge | `web/test/stays.test.js` |
| J10 | A bed was shown without its ward, and this stay's details always came first | A disputed bed has its ward. A named wristband's details come first. | The same, and `TestAnUnknownPatientsGuessedAgeReplacesNoKnownOne` |
| J14 | Only a few of FHIR's fields were looked for | A record of another kind shows its first sixteen fields | `TestARecordOfAnotherKindShowsItsValues` |
| J16 | Never built | A taken bed warns and is marked. Correct shows the patient and the time of care. Find and allergies list each once. A summary's pages have the name. | `web/test/stays.test.js` |

**Left.** A phone checks only the beds on its own board. The name at the foot of each page needs a browser that prints page margins, as Chromium does.
