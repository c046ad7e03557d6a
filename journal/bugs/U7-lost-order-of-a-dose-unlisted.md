# U7: a destroyed order that a dose names was not listed

**Found by** an independent tester (a model). The chart had the dose and no order, and said that nothing was missing.

**Cause.** A server reads no bodies, and a dose had no edge to its own order.

**Fix.** The app gives a write an edge to each unstamped record of the patient's whose id is in its body. Stored records, and writes not made in the app, gain none.

**Test.** The tester's case passes. The project has no test of it yet.

**Cost.** One more id in such a write.
