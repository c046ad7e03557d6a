# Keeping what only a snapshot has

A snapshot was designed as a cache that speeds up a rebuild. But when too few phones survive to decode a page, it has the only copy of that page's allergies and registrations.
Only a write-off takes those into the history, and that may be days later. In between, four ordinary things each destroyed them: a restart, a revocation, a change of kit, and the loss of the replacement.

## Options

- **Take the entries into the history as soon as a rebuild ends with gaps.** Then nothing else needs care. But a site is in `gaps` whenever the other shift has the shares, and each such night would seal one run for every essential record, and break the list of gaps into as many pieces. Not tried.
- **Have the replacement sign the old snapshot again.** Phones would keep it through a revocation. But it would then clear charts on a stolen server's word, and a phone has none between its dropping the old one and its next sync. Not tried.
- **List its digests on the roster, just before the revocation.** Chosen. It reaches every phone with the revocation, and says what a revocation says of runs: this much was seen in time.

## What is done now

- The server stores every snapshot that covers anything missing, and not only the first. Phones hold up to six different ones, and an older one has patients who have since left.
- A phone is sent no newer snapshot while its own has a missing entry, or one that is gleaned and not yet safe. A phone with none is given the old one. A retiring phone waits until the server has seen its snapshot.
- A listed snapshot is gleaned at a write-off. Until then it lends its entries to charts, as it did before the revocation ([N1006](bugs/N1006-revoking-takes-allergies-off-charts.md)).

## What failed

My first version worked out the set of missing positions on every turn of the loop. `TestWaitingForPhonesCostsNoMemoryForEachHole` caught it: 372 MB in four syncs. It now counts them.

## Cost

A site in `gaps` fetches and keeps in memory up to six snapshots, and its phones' snapshots are not renewed until the gaps are filled or written off. A rebuild that finds everything fetches nothing more.
Still lost: a snapshot that only an absent phone has when its signer is revoked. Nothing tells it from a thief's.
