# N580: a server's return makes a doubted dose plainly due

Fixed. A tester (a model) found it in real browsers.

**Before the fix.** Kill the server. A nurse whose phone is alone records a dose, and closes her app. A colleague's board rightly says "Ask if given", and names that phone.
Start a server. Once it has rebuilt, the board says "Due", and the dose form gives no warning, though `status` lists the phone as not heard. Only the chart says that some phones may hold more.
When the phone returns, the two doses raise an alert.

**Cause.** With a server, `doubtOfDoses` in `service/app` doubted a dose only during a rebuild.

**Fix.** While any phone is unheard, the list of charts in use says when the server's term opened. The app doubts an order's next dose if it could have been given by then:
the order and its last dose are older, and the dose was due no more than 2 h later. Until a new server's first list comes, it doubts every dose.

| Option | Why not |
| --- | --- |
| Doubt every dose while a phone is unheard | The day shift's phones are off all night. |
| Doubt by the unheard phones' wards | The same, since each ward has a day shift. It also misses a patient who moved in the outage. |

**Cost.** After any restart with a phone off, staff are asked once about each order that was due about then, or is given as needed. The warning does not name the phone; `status` does.

**Tests.** `TestADoseStaysInDoubtWhileTheServerHasNotHeardItsWard`, `TestTheDoubtAfterAnOutageEndsWhenThePhoneIsHeard` and `TestAPhoneThatStaysOffCastsNoDoubtOnLaterDoses`. None writes a phone off.

**The server's own readers.** The first fix reached only the app: the time was worked out for the phones' list, and only a doubt that was applied after the fold used it.
Now `Server.unheardBefore` gives that time to the list and to the standing, `cases.SiteOf` hands it to every fold on a server, and `Order.allowFor` is the one rule, in the fold or after it.
The board's stored rows are folded again when it changes. A FHIR export gives a doubted order for one dose the status `unknown`, and now does so during a rebuild too.
`TestNoReadCallsADoseDueWhileAPhoneThatMayHaveGivenItIsUnheard` and `TestTheBoardsDoubtEndsWhenThePhoneComesWithNothing` failed without that.

**Limits.** A dose given over 2 h early, or of a drug with no order, is not allowed for.
