# Keeping a server's routine work level

**The problem.** A standing is worked out for every read, and parts of it at every turn. With 200,000 held records or 70,000 gaps, profiles of the real program had over nine tenths of the loop's time there ([S60](bugs/S60-held-writes-take-stamping-thread.md)).
A kept answer that is stale would be worse than a slow one, since these answers say what a chart may lack.

| Way | Why it was or was not taken |
| --- | --- |
| Keep each answer for a second | Not built. A chart could say that nothing is missing just after a record was held. |
| Keep it until the ledger's version changes | Not built. Every write changes that, so a busy site would gain nothing. |
| Update every count at each event | Not built. Roster merges, revocations and pages can each change any record's class, so there would be a dozen places to keep right. |
| Count afresh unless only ordinary stamps have come | **Taken.** There is one way to count, and one test of whether to. |

For gaps, that test is `History.Past`: the roster's length, the version of the ledger's pages, and the extent of earlier terms.
For the queue it is the roster's length and a `ledger.Watch`, which notices a stamp or a body of any record in review. A newly held record is added to the tally, since a revoked phone can go on writing.

`Spans.Minus` and `FromStart` now skip by binary search, so a long set with a short result costs little wherever it is used.

**How it was checked.** A temporary build worked out every kept answer again at each use, and panicked on a difference, or on a set that was out of order. The server's tests and the simulator's passed on it.

**Wrong guess.** The first version kept only the phones that were cleared of intruding. A phone with 1,000 accepted records then cost each status 170 kB, which the new test caught.
