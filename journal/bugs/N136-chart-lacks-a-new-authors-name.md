# N136. A chart called its author a "former phone"

**Found by** the outside check, seeds 50 and 7411: once in about 6 million lines each time.

**It showed** in a partial chart during a rebuild. One record and two missing ones were by "(former phone …)", which is how an imported record reads. The phones were on the site.

**Two causes.**

1. The API took the roster's names, and then read the chart. A phone's enrolment and its records can both come between the two. Now the chart is read again if the roster has grown.
2. A corrupted disk can keep records and lose part of the roster. Every author who was not on the roster was called a former phone.

**A wrong guess.** We thought that a sound phone could bring entries whose author's enrolment it lacked. It cannot: the roster goes before every run.
A trial check in the simulator found an author off the roster in 19 of 700 schedules, and each of the seven that we shrank had a rotted roster. The outside check has two acts that corrupt a disk.
Its failed runs were not kept, so we have not seen that they failed in those acts.

**Fix.** Such an author is "(unknown phone ID)", unless an import has noted it or the site is whole.

**The same mistake, and worse.** A patient whose records name no ward is in their author's. The API's board, the phones' list of charts and the app's board each kept what they had
worked out with no author, so such a patient could stay off their ward's board on a whole site, until the chart or the term changed. The app also kept its rows when a phone turned out
to be copied, or two terms to be out of touch. All three now go by `Roster.AuthorFacts`.

**A check that changed.** The outside check demanded a name that no server can have. It now also takes "(unknown phone ID)", with the right number, in the rebuild that follows a
corruption and nowhere else. The simulator now demands that a server knows every author unless a disk was damaged.

**Tests.** `TestAChartNamesAPhoneThatJoinedWhileItWasBeingRead`, `TestAnAuthorWhoseEnrolmentHasNotComeIsNotCalledAFormerPhone`, `TestTheBoardPlacesAPatientOnceTheirAuthorsWardIsKnown`,
`TestAListIsMadeAgainOnceAnAuthorIsKnown`, `TestTheBoardShowsADisputeOnceAPhoneIsKnownToBeCopied`. The last three bring the author by an import, and not by a mended roster.

**Cost.** One more look at the server for each chart. Each enrolment has the boards folded again, on the server and on every phone.

**One more place,** which an independent tester (a model) saw in the code: the daily report's index kept its families in the same way. Test: `TestTheReportDoubtsADischargeOnceItsPhoneIsKnownToBeCopied`.
An enrolment now has the report read every chart again.
