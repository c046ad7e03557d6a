# N581: full phones dropped indexes that the server relied on

Fixed. It was seen once, in `ten-times` with no native phones, on a heavily loaded machine. The waiting writes came in at about 3,500 a second.
The server ended in `gaps` with all 2,000 phones heard: 1,324 positions of the dead server's term had an index on no phone.

**Reproduced small.** Four phones are full. The server stamps 100 writes of one, which is cut off before its receipt. The other three acknowledge the index, and drop it as soon as they hold a later position.
The server dies. The author sends its writes again, they get new positions, and the first 100 are a gap for ever. No write is lost. The large run was not repeated with the fault, so that this was its cause is inferred.

**Cause.** Invariant 3 said what a phone is given, and nothing of how long it keeps that. An index was a cache like any other.

**Fix.** An entry is *anchored* once it is safe, or its author has stored the receipt. The server says what is anchored with each receipt, index and copy, and exactly at each sync.
A phone drops no other index, unless those pass a quarter of its budget.

| Option | Why not |
| --- | --- |
| Send indexes only to keepers that have room | At a full site there are none. A keeper's room also shrinks afterwards, as its outbox and carried writes grow in the outage. |
| Always keep the newest indexes | The one that matters may be days old, where writes do not become safe and an author stays away. |
| Keep an index until its entry is safe | At a full site that is never. |

**Cost.** About 15 bytes in each such message. A full phone can pass its budget by a quarter for as long as authors are away.

**Limits.** A server anchors all of an earlier term at its first sync, so an author who is away through two servers' deaths can still leave such a gap at a full site. So can a write that came by the API, or from holders alone, and is never safe.

**Tests.** `TestFullPhonesKeepTheIndexOfWritesWhoseReceiptWasLost` fails without the fix. `TestFullPhonesDropAnIndexOnceItsAuthorHasTheReceipt` shows that the room comes back.
