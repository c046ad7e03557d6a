# Getting phones connected, and a fresh snapshot

[The timeline](where-the-air-goes.md) showed that no write was stamped for the first 3 s of a rebuild, and that the charts in use waited for 16 to 32 pages of essentials.
This entry has what we did about both. **Neither target was met:** the figures are at the end.

## Handshakes

One run each of `ridgeback-wifi`, seed 8101, on a loaded machine. These seconds are bound by the air, so the load moves them little. *Connected* is how long the thirteenth-worst write waited for its phone's
`Welcome`, which is about the p99 of a rebuild. The last column is the airtime of copying between phones after the server started.

| Build | Term opens, s | Connected, s | Copying, s |
| --- | --- | --- | --- |
| Before | 2.4 | 2.4 | 0.9 |
| The term opens on 16 reports; idle phones dial every 1.25 s, and others at each write | 0.5 | 1.9 | 0.9 |
| The same, once the live view had been added | 0.8 | 3.0 | 2.2 |
| Dialling as before; phones stop offering to peers when the server's address answers | 1.9 | 2.0 | 0.8 |
| **That, and idle phones stagger their handshakes** (two runs) | 0.9 to 1.0 | 1.2 | 0.4 |

**Slower dialling was a wrong guess.** A phone that has not found the server goes on copying. With the live view that takes nearly half the air, so offers timed out behind the handshakes and were sent again,
to other holders, slow ones included. It is better that every phone learns at once that a server is there, which takes two small turns, and then waits in silence.

**Sixteen reports, and not one.** The first phone may be a stolen one, with a roster that lacks its own revocation. If most phones know of a revocation, sixteen almost surely include one that does.
Syncs and charts still wait as long as they did. A revocation that only a few phones know of can now be heard up to 1.5 s after the first receipts and copies have gone out.

The pause in copying costs up to 2.5 s in which a new write has one copy. It happens once, even if the address goes on answering and never serves.
A browser learns of an answer only when its WebSocket is open, so it pauses later and does not stagger. The drill's stand-ins for browsers do both, which flatters them.

`Safe` used to wait 3 s, or 5 for a slow phone, to share a turn. It now waits 1.5 s, and a connection's first goes at once. The p99 to safe went from 3.4 s above that to stamped, to 0.4 s above, for 74 more messages.

## The snapshot

It now covers all but the last 8 pages at most, so the only pages that the charts need are mostly those of the last four hours. With the volumes it is 0.67 MB where it was 0.30, and spares 1.2 MB or more of essentials.
That is airtime by arithmetic; we have no run of it alone. Routine bytes rose by 5%, between builds that also differ in other ways.

By the code's limits, `ten-times` could have had no whole snapshot: one holds 65,536 entries, and must fit a tenth of a phone's room. Every phone also kept the same newest volumes, so a patient who came after the snapshot could not be cleared of old pages.
So the snapshot is cut into sections, and each phone keeps its own choice of sections and volumes. We did not time that on `ten-times` or `six-weeks`.

## Tried and dropped

| Idea | Result |
| --- | --- |
| Reads of 20 ms on one access point | 0.7% more history for each second of airtime, which is 0.1 s. Two thirds of a sender's turns are contested, mostly by live writes. |
| Ignoring timings that are made in a crowd of handshakes | Fast phones are called slow there, and the tail is asked for again. It was still asked for four times, and six slow access points fell below the pacer test's limit. |

## Not built

- **Stamping a live write ahead of its phone's backlog.** It would bring the p99 to stamped down to about the *connected* figure above. But every write of that backlog would be out of position order for ever: most of a million
  exceptions after two days with no server, which each start must work out again. No chart is served before the backlog is in, so nobody could read the write sooner.
- **`Hello` inside the WebSocket's request.** It saves two turns of eleven, about 0.2 s.
- **Letting slow phones wait.** They take 1 s of the first 2. A phone seldom knows that it is slow, and a blank server never does.

## Where that leaves the targets

Seeds 8301 to 8303, each on 8 cores of a quiet machine, with 0.6.0 run just before. *Now* is commit 755229a7, which also takes the backlog from holders and encrypts the disks. Every promise held.

| Seconds | 0.6.0 | Now | With `phones.native` at `none` | Target |
| --- | --- | --- | --- | --- |
| Charts in use | 10.2, 11.4, 12.5 | 11.2, 10.4, 11.1 | 13.4 | 4.5 |
| Every write to stamped, p99 | 2.9, 3.0, 2.9 | 3.5, 5.9, 4.0 | 3.2 | 1 |
| Every write to safe, p99 | 6.1, 6.3, 6.3 | 4.2, 6.0, 4.3 | 3.5 | 3 |
| Settled | 24.6, 25.0, 24.9 | 21.5, 22.9, 21.5 | 25.6 | 18 |

In the second run, handshakes and copying filled the air until 2.6 s, and the backlog, the tail and the snapshot until 5.9. The last hours' pages were in at 7.5, and the first chart was read at 8.2.
Reading the sample then took 2.2 s. Chart reads cost 3.8 to 4.8 s of CPU in a rebuild, against 1.9 s in the run behind the timeline. The profile is flat, and we have not found why.

The small sites settle sooner, but their writes wait longer for a stamp. One run each, seed 8301, 0.6.0 and then the same commit:

| Site | Settled, s | Charts in use, s | To stamped, p99, s | Routine share of the air |
| --- | --- | --- | --- | --- |
| `one-access-point` | 3.5, 2.8 | 2.4, 2.1 | 0.9, 1.3 | 0.03, 0.04 |
| `six-access-points` | 5.0, 4.5 | 4.5, 4.8 | 1.2, 3.7 | 0.05, 0.21 |
| `far-annex` | 3.8, 3.1 | 3.0, 3.2 | 2.1, 2.8 | 0.03, 0.02 |
| `mostly-slow` | 7.3, 7.1 | 5.8, 5.1 | 1.8, 4.2 | 0.10, 0.26 |

Once authors sent the writes that staff were waiting on themselves, the second and fourth both had a p99 of 2.6 s, on a loaded machine. The routine share is from ten seconds, and varies threefold between runs.
