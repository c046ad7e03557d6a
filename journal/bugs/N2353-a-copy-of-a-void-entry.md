# N2353. A spread copy gave a saved record a second position

**Found by** `TestNoActClosesAWayBack`: 12 of about 70 scenes, and 13 runs of 18 of one of them. It came with the spreading of a server's last saved writes, and no release has it.

**It showed** as a saved allergy that was listed after a later one. Nothing was lost.

**Cause.** The server that had saved it was revoked before any phone with the entry was heard, so the entry was void, and went to review. Until now no saved write had a copy, so it waited there and was accepted in place. A spread copy has its author's signature, so it was stamped at once, as a new write. The entry was then borne out, but waited for the acceptance of a later one, and there was none.

Load was the first guess, since the scenes failed on a busy machine. It was wrong: what mattered was whether the author had time to spread before the phones were switched off.

| Option | Outcome |
| --- | --- |
| Do not spread saved writes | 0 failures in 12, but a raid in the next outage would lose a server's last minutes. |
| Keep the write in review, with its entry | Built first. The simulator's judge refused it, rightly: a write that a sound phone carries must reach the history with no operator. |
| Put every borne-out entry back at once | Not built. A thief with the server could give a true record any time and place. |
| **Put it back if its stamp says no more than its author did** | Built. The stamp must follow all that the author had seen, be within ten minutes of the author's clock, and have no notes. The server decides again whether it is essential. |

A copy of such an entry has a verdict of its own in the table of arrivals, so it is never stamped twice. Holders are asked only once a revoked server's runs have been examined. If a copy does come first, from a phone that lacks the entry, it is stamped, and goes back when the entry comes.

A rescue has no roster to admit a position on. It leaves the record for review, with its position.

**Left.** A thief can still choose the entry's counts, which can make an app say that it has only part of that chart.

**Its story found another.** On seeds 7 and 13 the write was not spread at all. A hub had carried it while it waited at the server, and took its release from that as a reason never to want it again. Only a spread copy is now forgone.

**Test.** The story `copy-bears-out-a-void-entry`, on 20 seeds, and the crossed test as it was.
