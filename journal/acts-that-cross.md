# Acts that cross

## The problem

A server may lack part of the roster: a replacement that has met only one shift, an old disk, or one of two leaders. Up to 0.8.0 it still worked each act out against what it had, and the logs were applied in order of term.
An independent tester showed what follows. An act that seemed to change nothing was dropped, in 4 of 7 random histories with shifts. A name stood only for the phone or token that the server knew. With two leaders the older term lost, however late it acted.
All three were silent: see [S17](bugs/S17-act-confirmed-and-dropped.md), [S18](bugs/S18-revoked-name-keeps-a-token.md) and [S19](bugs/S19-earlier-act-undoes-a-later.md).

## Knowing that two acts crossed

| Option | Verdict |
| --- | --- |
| Refuse acts until the roster is complete | No. A theft is when phones are missing, and neither of two leaders can know of the other. |
| Work it out from the links in terms' openings | No. They do not say what a server merged later in its term. |
| Put the whole roster's vector in each act | No. It has a span for each term, and a mission has hundreds. |
| Name only the act that is being replaced | No. If that one proves void, the chain breaks, and an older act seems to clash. |
| Name the records on the same subject, as one span for each term that has any | Chosen. Most acts have one or two spans. |

## Which stands

These were weighed by argument, and only the last was built.

| Option | Verdict |
| --- | --- |
| The higher term | This was the bug. |
| Always the safer | No. Most subjects have no safer value: two tables of drugs, two wards. And an operator who makes a phone a carer's on the replacement would see that undone by an older act, which is S17 again. |
| The later by the clocks, and the safer if they cannot tell | Chosen. It is what one server would have done. |

A time counts only if two clocks agreed on it. At first only phones could be the second clock, and one of 28 random histories failed, with an older act standing as the safer. Its records were not kept, but reruns showed that acts were undated when a spare had just taken over, before any phone had reported. Recent stamps on the disk now count too. On a site that has been idle for two minutes, such an act is still undated.

Two servers can still differ by minutes, so the wrong act can stand. That is why the loser is always listed, whichever it is.
Where a mistake would let a thief in, the clocks are not enough. A phone or token escapes the revocation of its name only if its server knew of that, or it is later by both term and time, or by over five minutes.
Terms follow the server's clock too, so for these the phones are a second witness: a revocation takes the later of its server's time and theirs, and an enrolment or a token the earlier. With no phone, each is moved by two minutes.
On that evidence, a phone also escapes a revocation that only repeats one which its own server had ([N3603](bugs/N3603-earlier-revocation-kills-the-new-phone.md)). Within five minutes, whichever gives way to an unheard act is listed. The exception is a revocation, where the phone is later by both term and time.

Three acts are not simply the later word.

- A new PIN never undoes a removal, since nobody asked for the carer to come back.
- Listing a carer again says nothing of the PIN. The first idea was to record the carer as the server had her, which would have brought back a PIN that had been replaced.
- A write-off does not bind a phone that its server had not heard of. The cautions for what only that phone holds are recorded before a write-off, and none would have been. It is listed as a clash.

## How a name is bound

The roster folds the act again for each phone or token that it binds, under the same record. So flags, pending acts and the rules for a revoked server's records needed no cases of their own.

## What it costs

An act, an enrolment or a token has about 25 to 50 more bytes, and a repeated act is a record. Records of earlier releases have no circumstances, keep the order of their terms, and never clash with each other.
