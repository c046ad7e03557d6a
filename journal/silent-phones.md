# Which silent phones may hold a dose

This is 0.8.0's design. [One table of who has been heard](who-has-been-heard.md) replaced it.

**Problem.** Most of a site's phones are silent at any moment, and a few of those may hold a dose. 0.7.0 doubted only phones that had not been heard in the server's term (T2, T3, T6, T28).

| Option | Result |
| --- | --- |
| Doubt every silent phone | A third are off shift, so no dose is ever plainly due (N580). Not built. |
| Go by how the socket closed | A pulled cable can close sockets cleanly, and sleep does not. Not built. |
| One fixed time for a vanished phone | It misses a dose that falls due over 2 hours later, with the phone still in use. Not built. |
| A phone says beforehand what its silence would mean | Chosen. |

**Design.** `wire.Presence` gives one of three stances. *In use* includes having an unstamped write. *Away* may end with no further word. *Parked* is a phone on a charger, whose link should last: it casts no doubt alone, but shows an outage at night, when no phone is in use.

`rollcall.Silences` makes one list for the server's folds and the apps' lists. A silence has two times: the last order or dose that the phone can have known of, and how late it may have been used.
For a phone that vanished in use, the second follows the clock in steps of 15 minutes. After an outage it stays fixed, or every restart would doubt every order.
`Summary.Narrowed` keeps the silences that bear on one patient.

An outage is two or more links that are lost together with nobody else heard, or three or more that outnumber those left. Two of three may be one ward round.

**Numbers.** `TestDoubtIsRareOnAnOrdinaryDay` runs 12 real apps for an hour, with 4 gone home and each of the rest in hand for one minute in five. One phone in use is out of reach for one minute.

| In doubt | Boards | Server |
| --- | --- | --- |
| 0.7.0 | 0 of 594 | 0 of 720 |
| Now | 6 of 594 | 6 of 720 |

That is 0.9% in all: one ward's six patients in one sample. The rate is the share of time for which some phone of a ward is out of reach in use, so it depends on the site's Wi-Fi. The test's one minute is a guess, and two would exceed 1%.

**What cannot be known.** A phone that was put away and is then used out of reach sends just what one that went home sends: nothing.

**Not tried.** A real phone's browser may be frozen before it can say that its page is hidden. It would then look like a dead spot.

**Cost.** A message of a few bytes at each change of stance. Each change of the list has the server fold its board's rows again, which was not timed.
