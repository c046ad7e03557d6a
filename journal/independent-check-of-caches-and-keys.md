# An independent check of backlogs, keys, caches and early charts

A model that wrote none of Lifeboat held real processes to [the promises](../docs/internals/promises.md), on four builds from 037f0d41 to 0399f0e5. The verdicts are model-labelled.
It recorded what clients sent and were told, while servers and phones were killed, frozen, cut off, and restarted on old or empty disks. The scripts are not in this repository.

No promised write was lost, doubled, altered or reordered, and no chart was falsely called complete. The check found [two faults](#faults).

## What was played

| Story | Promises | Histories | What the judge demanded |
| --- | --- | --- | --- |
| An outage at 5 to 13 phones, some of them full. Its replacements are lost before, during or after the backlog, and then an author and one other phone. | 1 to 4, 11 | 44, with 511,878 writes and 148 rebuilds | Each safe or copied write is there, and each local one of a living phone: once, unchanged, and in its author's order. A safe one keeps its position. 188,611 of the outages' writes had been called safe. |
| A 0.6.0 site is upgraded under load, with kills. Its server then restarts eight times: locked, on its old disk, or with one phone. | 1, 5, 7 | 16, with 128 restarts | The same, with no kit. No planted text is left in any file; 382 files had it before. 41 kills came while a folder was being converted. |
| Caches are flipped, cut, deleted, swapped, or made older or newer than the store. The store rots, and zones and wards change. | 6 | 7, of 60,000 to 1.3 million events | In 96 comparisons, the board, blood, report, searches and export equal a blank server's. Standings, and what is due or overdue, are left out. |
| Charts are read throughout rebuilds, with slow, late and frozen phones, and kills halfway. | 4, 5 | 6, of 150,000 to 700,000 events | 28,802 complete charts have all that was safe. 2,035 early ones have their essentials, and all since `all_since`. With over two phones unheard, the story's own writes are excused. |
| The earlier checker's 16 mixes of faults and operators' acts, on the first build | 1 to 9 | 16 | Its own rules. Two histories showed the admitted limit on order with two leaders. |

The earlier checker caught all 166 faults that were planted in its records, and the comparison of reads caught 10 stale answers of 10. No faults were planted for the other judges.

## Faults

| Fault | To see it | Control | State |
| --- | --- | --- | --- |
| After an upgrade, a restart could need a person. | Upgrade the server and three of six phones. Restart it with only the other three in reach, now upgraded too. It stays locked. | One of the first three unlocks it. | Fixed by 8eff25ab, and played again. |
| A blank server with part of a long roster refuses a good token with 401, where it should say 503. | Rebuild a site with over 256 roster records, and call with a token of a later term. It showed in four rebuilds of six, and failed two of the histories of charts. | None of six, on a build before c4e64e48. | Fixed by 5bdd2f31: none of nine. Nothing else was played on that build. |

## The check's own mistakes

- Its first history of caches restarted too often for any summary to be saved, and its first of charts was too short for a snapshot. Later ones wait for a save, and are longer.
- It expected the key to leave an upgraded server's disk while two phones were off. The server waits until it has heard every phone since its start, or for a day.
- Four runs crashed in the scripts, and are not counted.

## Thinly tested, or not at all

Only one history was large enough for the store to keep its index. Only 64 early charts had records from the snapshot.

Not tested: power cuts, since a killed process loses no unsynced write; browsers and the live view; a lossy radio; cuts between phones; wrong clocks; locked stretches;
promise 10; and sites of over 13 phones. The search for planted text cannot see text that is only compressed.
