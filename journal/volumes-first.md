# A new patient waits for the volumes, and not for the snapshot

## The problem

An early list does not vouch for a patient who has been registered since the dead server's last list, [until it has looked for their past](bugs/N2602-a-returning-patients-dose.md). Every ward has such a patient after any outage.
At Ridgeback, nine tenths of the phones waited for nothing else from 45 s to 80 s. The server was fetching 5 MB of directory and then whole pages, with a fortieth of the weight of the apps' lists and charts.

Those 5 MB were in the report as plain `Chunk`, which looked like transfers that had been cut and begun again. They were the snapshot, whose first request can be for no bytes.

## What the evidence is

The snapshot says nothing of a new patient. What clears one is that no volume lists them, and that no page after the last volume names them.
But volumes were asked for in one answer with the snapshot's sections. And a list recalled no chart until every page was in the snapshot or had come.

| Option | Why, or why not |
| --- | --- |
| Give the directory more weight | [Tried before](where-the-time-goes.md#tried-and-not-kept), with no gain. It is 2 s of air that the first lists need too. |
| A filter of every wristband, kept on each phone | A new stored part, and the volumes are that already. |
| **Fetch the volumes by themselves, and the essentials of the pages after them, beside the backlog** | Chosen. At most 16 such pages go first, so a site whose phones have few volumes is as before. |

A patient who is back still waits for the snapshot, or for their own pages.

## What it gained by itself

This is `ridgeback-wifi` with its outage cut to 45 s, on seed 40417 and six cores of a busy machine. Each build ran once.

| Seconds | Before | After |
| --- | --- | --- |
| The list vouches for the new patients | About 40 | 17 |
| `care_ready_s` | 63.8 | 30.5 |
| `settled_s` | 81.0 | 75.8 |
| `board_s` | 62.4 | 60.6 |

The last phones now wait for their first news, which took from 12 s to 26 s.

## Lists of carried writes

Until the backlog is in, each new write is copied to holders. Each of those then sent its whole list again: 1.3 MB in 190 messages after the whole outage, beside 0.4 MB for the first lists.
A later list now has only what the holder has gained or lost. In the test, 105 writes are listed in 105 ranges, and were in 615.

## Wrong guesses

- **That the weights starve the history.** A trace of the server's requests had 40 phones' news waiting, and all paced traffic together getting 2 to 10 points. Each request took 0.9 s behind messages that nobody paces, on air that was 99% in use. No weight changes that.
- **That a page's place in the queue was enough.** The newest pages are asked for in the first second, before any volume has come. In one drill such a request waited with the old pages for 9 s, and 86 phones with it. It is now moved up once the volumes show what it is. That was not timed again.
- **That a test could hold back the snapshot's request.** A phone answers in order, so all that is asked of it later waits too. The test has a server that can make no use of the snapshot.
