# N4543. A record that came back at an old position never reached an app in the next outage

**Found by** an independent tester (a model). **Fixed for the last four terms, and open beyond those.**

**How it showed.** A bag's discard, an allergy and a dose missed a rebuild, and came back later, while a ward's apps were in pockets. The server then died. Beside a hub, those apps passed the bag, the drug and a second dose with no finding. An import did the same.

**Cause.** With no server, an app asked only whether it had reached the site's highest position. These records were below that.

**Fix.** Relays already knew how far a server had held each of the last four terms. A hub now tells its members too. An app whose list ends any of those terms sooner fetches the rest, and until then its board and forms say that it lacks saved records.

**Left.** A record of an earlier term than those, as in an import at a site that has had four terms since. Nor is one fetched that fills a hole inside a term, though the app then knew of a gap.
To keep more terms is not enough by itself. A replacement doubts doses until it knows each such term's end, and old terms come last in a rebuild.

**Tests.** `TestAnAppGetsOrDoubtsWhatCameBackAtAnOldPosition`, which failed before. `TestAnAppGetsOrDoubtsWhatCameBackManyTermsLate` is expected to fail.

**Cost.** About 50 bytes for each member of a hub, once in an outage. No message has changed.
