# N3900. A test of ways back cut the power before a first stamp had spread

**Found by** CI, in `TestNoActClosesAWayBack/change the kit, 4 of 4/holders alone`. **Fixed** in the test. The search also found [N3901](N3901-first-stamp-dropped-too-early.md) and [N3902](N3902-rescue-keeps-a-second-stamp.md), which are the product's.

**It showed** as "saved-at-night has moved". We made it happen with a build that slows a third of its links, dials, syncs and jobs by up to 100 ms. It then failed in 4 of the 6 scenes in which the first server is revoked and the night's phones return, on seven of the eight ways.

**Cause.** When a server dies, an author passes on its saved writes that are still on few phones. It signs those copies itself, so they have no stamps. That is why a phone can give a saved write bare.
A server that gets such a copy first stamps it afresh. If the first server has been revoked, as a change of kit also does, the first stamp must be fetched as an excluded run, examined and sealed again, which takes up to half a second more.
The step ended as soon as the server listed the record, at either place. So the power was cut while the holders, the stick and the server's own disk had only the second stamp.

An operator is not told that all is well in that time. The server names the night's phones as unheard, or is `rebuilding`, or lists the revoked server's entries under `except`. N3901 could end that exception too early.
Once the first stamp is safe, it is on three phones, and reaches the holders at their next syncs. Holders alone were never promised more.

**Fix.** The scene notes whether the write was passed on. If so, the step ends only when the server lists the first stamp, and every day's phone, every holder and the stick has it.

Two more had the same pattern.

- A way's own server can get the copy, or the newer page, before the first stamp, whatever the act was. The test read it in the middle of its rebuild. It now waits for the first place, with no phone that the way lacks, and fails if the server is `whole` with no exception before then.
- An archive lists second stamps too, as it should. The test took each for the record's place.

**Cost.** A scene in which the night returns takes a second or two longer.
