# Closing a mission

## The problem

At the end, every phone must erase itself. Retirement lets a phone go once its records are safe on three others, and refuses the last three. So something
else must stand in for the phones, and it must never become a way to destroy records.

## What the phones are told

| Option | Why not |
| --- | --- |
| "The mission is closed: erase" | A phone that was away, with a write that nobody has, would destroy it. |
| "Erase up to this time" | Clocks are wrong, and a late tail is older than the close. |
| A list in the server's memory | A phone that comes a week later may meet another server. |
| **The archive's positions, on the roster** | Chosen. |

The rest is the old retirement, with "safe elsewhere" widened to "or in that set". The phone still checks its own holdings and outbox at the moment of erasing,
so a write that crosses the order stops it. It adds no message, and nothing to a rebuild.

## What the archive is checked against

My first plan was the signed checkpoint. But that covers only what is safe, and once every phone is retiring nothing more becomes so: a late write could never
be archived, and its phone never erased. A site of two phones has no checkpoint at all. So the archive is held against the fingerprint of all that the server
holds, with the same checker that an outsider uses. The checkpoint is handed over beside it.

The archive is read back by upload. The server could have written it to its own disk and checked it there, with no 7.7 GB through a browser, but that proves
nothing about the copy that leaves.

## What went wrong

- With two phones, none was ever released: the server waited for their writes to be safe. Both sides now count a stamped write whose position is archived. The phone drops it from its outbox, and does not call it saved.
- Reading the code showed another stall. A retirement waits until every operator's act is on three phones, and each erasure is such an act, so the last
  connected phones would wait for absent ones. A closed site has nothing pending.
- I expected a phone to erase itself once the gaps were written off. One with a slice of such a page does not, since the server knows a slice only by its span.
  The same goes for shares. I left that, since they might still give the records back, and the console says why.

## FHIR, one file for each type

A zip takes one file at a time, and the export makes all types together. A pass for each of eleven types would cost eleven times 746 s of CPU at six weeks.
Instead Observation (18.6 GB of 40) goes straight into the zip, and the rest wait in the server's folder, compressed, under a key that is only in memory.

| Six weeks, one run, shared machine | First byte, s | Elapsed, s | Server's CPU, s | Peak so far, MiB | Size |
| --- | --- | --- | --- | --- | --- |
| Archive | 0.02 | 54 | 49 | 437 | 7.7 GB |
| FHIR zip | 0.7 | 355 | 930 | 652 | 4.1 GB |

In a second run, at a load of 100 to 260, the archive took 219 s (146 s of CPU), and reading it back took 274 s (231 s of CPU), with a peak of 654 MiB.
Both runs were driven over HTTPS by a script, not by a browser.

## Not done

The simulator did not draw closings [until 0.6.0](bugs/K60-what-the-simulator-did-not-see.md). They are also tested by named cases in `internal/core/server/closing_test.go`, through the API, and in Chromium.
