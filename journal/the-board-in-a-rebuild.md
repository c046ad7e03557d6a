# The board in a rebuild

**The target of 20 s is still missed.** On a fast channel the board now comes at 35 to 50 s, where it had not come by 100 in any of six runs.
At Ridgeback it comes at 60 to 89 s. It came at 76 to 90 in three runs, and not by 100 in three, and on one of the two seeds the gain is not clear.
What is left there is mostly the air: the fold cannot begin until 35 to 73 s.

## The problem

`board_s` was 64 to 158 s, and twice a server that was whole had given no board by 98. [The guess](a-list-that-follows-the-last.md#what-is-left) was that the fold began again when the rebuild ended. That was one cause of five.

A scratch build logged each step of the two followers and each chart's CPU time, and wrote a profile every 5 s. This is Ridgeback's history with 36 phones on a fast channel, on a busy machine.

| When, s | What the server did |
| --- | --- |
| 6 to 39 | The board's reader folded 2,754 charts early. That is 7.6 CPU seconds, on a fifth of a core. |
| 13 | The site was whole. The next snapshot (23 CPU seconds) and the first ordinary list (9) began, beside that fold. |
| 39 | The readers of the blood and the report had waited for their turn. Each wanted a look of its own, and the rebuild was over. |
| 39 to 92 | So they folded the same patients again, from whole charts: 26 CPU seconds. |

| Cause | What it cost |
| --- | --- |
| Each reader took a step of its own. | The busiest charts are the longest, and change during every step. So each step after the first took 5 to 7 s at Ridgeback. |
| Other folds of every chart in use began as the rebuild ended. | The first board got a fifth to a half of a core. |
| The early view can be gone for seconds. A reader who met that threw the early summaries away, and folded the old pages as they came. | In one timed run the early fold was done at 88 s, and was made again from 92 to 119. |
| A patient's charts were read twice, and a record's body was searched for each absent field. | A third of every fold |
| The first step after a rebuild did not ask which charts were current. | It began with the 500 busiest, which the next step folded again. |

## The least that it needs

The drill's board has 3,542 rows and 27 MB, since few of its patients leave. These are the shares of the new fold of whole charts, in one profile of 18.5 CPU seconds.

| Work | Share |
| --- | --- |
| Reading the entries | 17% |
| Putting the rows into words, and into JSON | 14% |
| Making records of the entries, and filing them into stays | 14% |
| Drugs; the outline; vital signs | 15%; 8%; 6% |
| The rest, with no part over a twentieth | 26% |

No fold can do without the first two, so the floor is about a third of the present cost: some 3 CPU seconds early, and 6 from whole charts. The rest is a flat profile of clinical rules.
Each chart is now folded about once: 9 to 11 CPU seconds in a whole rebuild, where it was 23 to 38.

## The decision

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How do waiting readers share a fold? | Give them the last step's answer; give them any step whose look began after they asked | The second. The first would leave out a write that was stamped before the request. |
| They arrive just after the first look. | Fold the changes again; look again during the fold | Look again after each 500 charts, and leave a chart that has changed until after the last look. It is then folded once, and the answer is fresher. |
| The rebuild ends under the fold. | Begin again; go on giving early boards until the whole fold is done; finish as of the last look | The last. Those who asked in the rebuild get what they would have. The second would give a whole server's reader less than it gets now. |
| What holds back the snapshot and the ordinary list? | Any reader, for a minute; a fold of over 500 current charts | The second, which ends by itself. Screens that poll could otherwise put off the snapshot for ever. Syncs are not held back. |
| How many cores has the early fold? | One; two | One while pages are being fetched, and then both. Two throughout was not timed. |

## What each change gave

These are CPU seconds for a first board, from a stopped server's folder. Each row has those above it. The builds ran side by side, three times, on a machine whose load was about 250, so only a column's ratios mean much. **Every row of every board was the same, byte for byte.**

| Build | Early | From whole charts |
| --- | --- | --- |
| Before | 17.2, 20.6, 22.3 | 34.2, 45.6, 50.1 |
| One reading of a family, and one ordering of its vital signs | 15.1, 17.8, 18.2 | 29.9, 37.2, 39.4 |
| One filter for absent fields | 13.2, 15.4, 17.1 | 24.4, 33.3, 35.0 |
| Cheap questions first; an edge is searched for before any is decoded | 13.1, 15.0, 15.2 | 20.6, 30.5, 32.8 |

Together those also took the choice of a snapshot's entries from 44 to 24 CPU seconds, in one run each, with the same choice.

The changes of order were not timed apart. With all of the above, the site of 36 phones gave its three lists at 31 s, and not 92.

Answers to phones were 40% of the server's CPU in a rebuild after the whole outage. These were wasted, and are gone.

| Work | Its share, before |
| --- | --- |
| Each request sorted every entry in memory by chart, to read one. | 11% of the server's CPU, after the whole outage |
| A chart was sorted twice, for a few entries that were out of place. | 4%, in a starved run |
| Two lists were compared by a search for each line. | 4%, likewise |
| Each chart was hashed, and the phone was not sent the hash. | 2%, likewise |

## Old against new

`9b3fbae7` and `6c18dde4` took turns on 32 idle cores, with the two scenarios side by side on 16 each. The seed, 41907, was new. The outage was 45 s, and screens were watched for 100.
Every run was taken to its verdict, and none lost, doubled, reordered or altered a record, or made a false claim. A dash did not come while it was watched. The new build lacks the wait for a view that has gone.

| Scenario | Seconds | Before | After |
| --- | --- | --- | --- |
| `ridgeback-wifi` | **The board** | 90, -, - | **75, 73, 72** |
| | The early fold could begin | 54, 63, 62 | 60, 53, 51 |
| | Settled | 92, 112, 102 | 112, 90, 99 |
| | `care_ready_s` | 54, 59, 51 | 68, 35, 59 |
| | Seen; protected, at p99 | 11.1, 9.2, 10.1; 7.5, 5.9, 6.0 | 10.0, 11.4, 10.5; 6.6, 6.9, 6.7 |
| | The server's CPU | 94, 122, 108 | 75, 74, 86 |
| | Of that, the board's folds; charts for phones | 23, 38, 24; 18, 22, 20 | 9, 11, 11; 8, 9, 14 |
| `fast-wifi` | **The board** | -, -, - | **40, 41, 45** |
| | The early fold could begin | 24, 16, 32 | 17, 16, 18 |
| | Settled | 28, 27, 32 | 26, 25, 29 |
| | `care_ready_s` | -, -, - | 18, 17, - |
| | Seen; protected, at p99 | 5.0, 5.2, 5.3; 2.8, 3.1, 3.8 | **6.2, 5.4, 6.6**; 3.8, 3.6, 3.6 |

**The two figures of 18 and 17 s are not shown to be a gain.** The drill stops watching once the board has come, so it did not see the later syncs that kept the old runs' screens unsteady. The p99s also cover a shorter and busier time for it.

```sh
SEED=41907 CHANGE='.watch_s = 100 | .timeline[2].at_s = 45' bench/targets.sh ridgeback-wifi:16 fast-wifi:16
```

`c2c440af` has that wait, and also the later work on [the air](where-the-time-goes.md) and on lists, so its figures are not this work's alone. It was timed in the same way on seed 52361, with the same verdicts.

| Scenario | Seconds | Before | After |
| --- | --- | --- | --- |
| `ridgeback-wifi` | **The board** | 78, 76, - | **89**, 60, 71 |
| | The snapshot had come | 43, 39, 20 | 66, 38, 35 |
| | The early fold began; its first step took | 43, 39, 34; 26, 29, 35 | 73, 38, 35; 9, 21, 14 |
| | Settled | 87, 79, 73 | **125**, 69, 65 |
| | `care_ready_s` | 38, 30, - | **95, 50, 47** |
| | The server's CPU | 89, 86, 94 | 90, 64, 53 |
| `fast-wifi` | **The board** | -, -, - | **36, 35, 50** |
| | The early fold began; its first step took | 21, 18, 23; 42, 40, 33 | 18, 16, 33; 17, 18, 15 |
| | Settled | 24, 28, 33 | 22, 24, 33 |
| | Seen, at p99 | 4.2, 5.2, 6.5 | **6.0, 6.0, 9.7** |

The fold takes half as long, and the time at which it can begin varies by more than that. The slow first run was not traced.
`care_ready_s` now follows the snapshot by 12 to 29 s, probably because [a new patient is doubted until then](bugs/N2602-a-returning-patients-dose.md).

## Wrong guesses and failures

- **That the slower board of `narrow-channel` was the processor's.** In one traced run of the old build, that site had no snapshot. Its board takes 2 CPU seconds, and begins when the tail and the backlog have crossed the air. Nothing here changes it.
- **That `fast-wifi` was held up by the server's cores.** Until it settles the server uses about one of its two, before and after. The cause of its 25 s was not found.
- **That a few hot spots made the fold slow.** Three changes took a third off it, and then the profile was flat.
- I first traced 180 apps on a machine with a load of 270. The fold had not begun after 220 s. A site of 36 phones, and a folder copied in mid-rebuild, showed more in less time.
- The test of shared steps counted three folds for two. A chart that was in both queues could be folded by two workers at once.

## What is left

- **The start.** The early view needs the directory and the pages after its snapshot, which share the air with every app.
- **A few charts wait for their old pages,** and the board waits for them. In one run three charts kept it from 49 s to 70.
- **The board goes away again.** Whoever first asks once the site is whole waits for the fold of whole charts, about 20 CPU seconds, unless the background fold has finished. That begins 15 to 30 s after the rebuild, and took 25 to 45 s. `board_s` does not see this.
- Every read of a board folds its busiest charts again from their first record. That took 5 to 7 s at Ridgeback before, and was not timed since.
- In `fast-wifi` the fold takes 15 to 25 s for about 10 of CPU. It shares the cores with the decoding of old bodies, and with the drill's own reads of charts.
- Why the early view goes for a moment was not traced.
