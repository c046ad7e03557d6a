# An independent check of copies between phones

A model that wrote none of Lifeboat held real processes to promises 1 to 4 and 11. The verdicts are model-labelled. The rules came from the brief
and the manual. The code was read afterwards, to choose further faults and to explain failures. The scripts are not in this repository.

No rebuild lost, doubled or reordered a write that was promised, and no `whole` or `caught-up` was false. The check found [five faults](#faults), of which
one left copied writes out of a rescue.

## Method

Each `lifeboat serve` and `lifeboat phone run` had its own network namespace on a private bridge. So mDNS was real, and a partition also kept phones
from each other. Sites had 3 to 40 phones in one to three wards. A few phones and patients had most of the writes.

The record has every line that a phone was sent and printed, and every fault. It has the server's standing and then its export, at each change of a
settled standing and every 5 s. Most histories destroy an author and one other phone, rebuild, write those off, wait for the holders' release, and rebuild again.
Where seven phones were left, most runs destroyed two more before that last rebuild.

| Promise | What the judge demands |
| --- | --- |
| 1 | A safe write outlives every server and two phones. A living phone's local write arrives. Bodies, ids and authors are unchanged. All becomes safe again. |
| 2 | A write has one id, and is listed once. |
| 3 | An author's writes are in order, across boots. A released history is rebuilt in the same order. |
| 4 | An absent author stays unheard, and its `known_until` is not after its last sign of life. A settled standing has each safe or copied write from before `as_of` if at most two phones are away, and each local write of a heard phone. |
| 11 | Writes become copied, but not among clones of two enrolments, in one ward of two, or on a disk that cannot sync. They outlive their author and any other phone. Holders are released. |

| Of | The faults and acts |
| --- | --- |
| Servers | Killed, frozen, cut off, destroyed, on an old or failing disk; dead again in a rebuild; back on one side only; one on each side; in reach of holders and not of authors |
| Phones | Killed, frozen, cut off, destroyed, restored, damaged, cloned, given new addresses; a whole ward destroyed; holders that return one at a time, or sleep through their release |
| Load | Bursts of 5,500 writes; photos up to 2 MiB beside doses; budgets of 1 and 2 MB |
| Operators | Revoked authors and holders, a retiring holder, handover files, a closing, and an upgrade from 0.6.0 in an outage |

## Results

| Builds | Histories | Writes | Told `copied` | Of those, by an author that was lost | Failed histories |
| --- | --- | --- | --- | --- | --- |
| Five, from 100c3186 to cab16a3d | 156 | 163,972 | 72,601 | 39,720 | 20 |
| cab16a3d alone | 37 | 38,704 | 21,358 | 13,993 | 0 |

Of the 20, 17 are the faults below and three were [the check's own mistakes](#the-checks-own-mistakes). The last 37 used new seeds, and did not include the cases that show the open faults.

Nine kinds of fault were planted in the last build's records: a write lost, doubled, moved, altered or given to another author; a false `whole` or `caught-up`;
a short count; and an absent author called heard. The judge caught 147 of 147.

These times are from three cores of a machine with a load average of 80 to 190, and no radio. They show that nothing hung, and are no benchmark.

| Wait | Trials | Worst |
| --- | --- | --- |
| Safe, beside a frozen phone | 9 | 1.0 s |
| Copied: a dose behind a 2 MiB photo | 12 | 0.4 s |
| Copied: that photo and two smaller ones | 2 | 30 s |
| Copied, as the three powered hubs freeze in turn | 9 | 6.0 s |
| Copied, after every phone's address changes | 3 | 5.1 s |
| Copied, beside a server whose disk has failed or hung | 5 | 4.2 s |

Photos are slow because hubs pace them. Three of 2 MB took 68 to 69 s on each of two builds.

## Faults

| Fault | To see it | Control | State at cab16a3d |
| --- | --- | --- | --- |
| `phone export` left out carried writes, and exited 0. | Copy ten doses, destroy their author, and export the four other phones: none is there. | A rebuild has all ten. | Fixed. 263 writes of six boots were then exported and imported in order. |
| Photos filled the holders, and later doses stayed local. | Four phones with default budgets: after 68 photos of 400 kB, none of four doses is copied in 40 s. | After eight small photos, all four are. | Fixed. The same load stops at 52 photos, and the doses are copied. |
| Saved records stay thin for about four minutes after a rebuild, and `status` wrongly asks for more phones or larger budgets. | Six phones, several rebuilds and restarts, and two phones written off: up to 545 entries, in eight runs of eight. It then mends itself. | One more rebuild from the same folders has none. | Open. 0.6.0 does it too. A likely cause is that a phone is sent no decodable entries until it has synced. |
| Empty holders decline all of a backlog whose stretch is over its author's share. | Budgets of 4 MB, and 60 writes of 12 kB: none is copied in 45 s. At 1 MB, of 300 writes of 1 kB only 32 are. | 15 such writes are copied, and all 60 at the default budget. | Open |
| Released writes stay in an idle holder's folder and handover file. | Save its file a minute after the release. | One write on the holder clears them. | By design: a deletion reaches the disk with the next commit. |

## The check's own mistakes

- It waited for `copied` on writes that were already `stamped`, which failed two histories. No such line is printed. A new story shows that those writes are carried all the same.
- It started a destroyed phone once. It also demanded a write of an export that was made before that write; the record passed when it was judged again.
- Planting showed that it did not judge a revoked author's order. It now does, and the earlier records pass.
- Its test of release now has a holder write once, because of the last row above.
- Two trial runs that crashed in the scripts are not counted, nor are the runs that only narrowed down a fault.

## Not judged

Browsers; API writes, keys and forms; the order of a write after other authors' writes that it had seen; the lists of gaps; power cuts; lossy radio; wrong clocks;
revoked servers; spares and standbys; two writes under one id; the replacement of a holder after ten minutes; the locking of stretches after a day; and sites of over 40 phones.
