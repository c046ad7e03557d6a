# When to give up on a keeper

**The problem.** One phone in a pocket stopped every write on the site from becoming safe. An independent tester (a model) showed it by stopping a
phone's process, which leaves its socket open. A keeper was late 300 ms after it had last been sent anything, and it was sent copies every 200 ms.
A phone on a weak signal did the same with its trickle of answers.

**Why no test saw it.** The simulator froze phones, but its deadlines began only once every fault had ended. The drill timed writes only before the first
fault and during a rebuild. Now `steady_writes` holds a deadline during faults, and the drill times the others' writes during `phone_frozen`.

## The design

The server remembers each batch that a keeper has not confirmed, and judges the keeper by the oldest.

| Rule | Without it |
| --- | --- |
| A batch of copies stays owed after other keepers have made it safe | The frozen phone owes nothing, and is chosen again in the next round. |
| The replacement is the phone that spoke last | With a third of the phones frozen, one replacement in three is frozen too, and each costs another 400 ms. |
| Patience grows by the median of the last 15 confirmations, each capped at 1 s | On slow disks every keeper is late, and each write goes to six or nine phones. A mean would let one thawed phone set the patience. |
| Time in the server's own queue does not count, but a keeper with such a queue gets nothing new | A full channel would breed more copies, or new writes would wait behind one long download. |
| Repairs and photos stop counting on a keeper that stalls in mid-download | They waited until its connection timed out. |

These were argued, and measured only together.

**Not built.** Starting the wait at the first send after each acknowledgement is a smaller change, but any answer would clear a phone that is seconds behind.
Sending every write to four keepers would hide one frozen phone at a third more airtime for copies, and would not hide two.

## Figures

180 phone processes on one machine, 60 writes a second, and a third of the phones frozen for 25 s. The waits are from write to safe, less any time for which the write's own phone was frozen.

| | p50, s | p99, s | Worst, s | Load on 32 cores |
| --- | --- | --- | --- | --- |
| 0.6.0, one freeze | 2.94 | 18.8 | 19.2 | 8 |
| Now, three freezes | 0.12 to 0.13 | 0.48, 0.57, 0.57 | 0.64 | 21 to 45 |
| Now, nine in ten frozen by turns | 0.20 | 0.62 | 0.65 | 55 |
| Either, with none frozen | 0.12 | 0.22 | 0.23 | 6 to 12 |

It costs the rebuild nothing that I could measure. On `ridgeback-wifi`, by turns on the same four cores of a loaded machine, it settled in 26.6, 27.2 and 29.7 s, with 36.5 to 36.8 MB on the air. 0.6.0 took 28.1, 26.8 and 28.4 s.
One earlier run, whose server shared its cores with other work, took 55 s with the air idle for 25.
