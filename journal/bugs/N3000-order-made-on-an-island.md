# N3000: an order made after a phone fell silent was plainly due

**Found by** an independent tester (a model).

**How it showed.** A tent lost the server. A doctor ordered a drug there and walked back, and the nurse gave it. Everywhere else it was plainly due.

**Cause.** A silent phone was taken to learn of nothing from 45 s after it was last heard.

**Fix.** An order with no dose is in doubt if it was written with no server, or within 4 hours of a phone's falling silent in use. See [the decision](../what-a-silent-phone-knows.md).

**Test.** `TestAnOrderThatIsMadeAfterAPhoneFellSilentMayHaveReachedIt`.

**Cost.** No air. A phone whose battery dies in use now puts its ward's new orders in doubt for 4 hours, until each has a dose.
