# U7: a destroyed order that a dose names was not listed

**Found by** an independent tester (a model). The chart had the dose and no order, and said that nothing was missing.

**Cause.** The server read no bodies, and a dose had no edge to its own order.

**Fix.** The server reads the id in a dose, stop, correction, finished task, addendum or filing. It counts only if it is one of the site's phones', since a body may have another system's.

**What failed.** An edge from the app passed the tester's case, but not stored records, the API or `phone run`. Then the list was empty after a rebuild: doses are decoded after their page's notes are made.

**Test.** `TestAnOrderThatOnlyADosesBodyNamesIsListed`, through a restart and a rebuild.

**Cost.** Those bodies are parsed as their pages are decoded. An id that is mistyped in its last part is listed until it is written off.
