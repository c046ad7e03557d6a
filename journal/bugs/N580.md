# N580: a server's return makes a doubted dose plainly due

Open. A tester (a model) found it in real browsers.

**To see it.** Kill the server. A nurse whose phone is alone records a dose, and closes her app. A colleague's board rightly says "Ask if given", and names that phone.
Start a server. Once it has rebuilt, the board says "Due", and the dose form gives no warning, though `status` lists the phone as not heard. Only the chart says that some phones may hold more.
When the phone returns, the two doses raise an alert.

**Cause.** With a server, `doubtOfDoses` in `service/app` doubts a dose only during a rebuild. A server tells an app that some phones are unheard, and not which.
To doubt every dose on that alone would leave no dose plainly due, in any ward, until the last phone was heard or written off.

**A fix** would have the server name its unheard phones with the list of charts in use, and the app and the API's board apply the ward's rule to those.
`TestADoseStaysInDoubtWhileTheServerHasNotHeardItsWard` is expected to fail until then.
