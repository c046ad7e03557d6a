# An app catches up by ward

All timings here are single runs on a machine with 50 to 110 runnable threads on 32 cores. Bytes and counts do not depend on that. Times do.

## The problem

After Ridgeback's 32 MB rebuild came 378 MB of syncs, and an app doubted every dose until its own had ended. A phone that had just joined took 263 s to lose its caveat, on a processor slowed four times. An app that was in a pocket when its server died doubted every dose for the whole outage.

## What a record costs an app

One real app had a ward of 90 patients and 21,000 entries, out of 1.2M events. The site wrote 60 a second for a minute, with no server.

| | CPU, s | Entries folded |
| --- | --- | --- |
| Before | 3.2, 3.5 | 192,000 |
| After | 1.9, 2.1 | 107,000 |

**The first guess was decoding, and `Reread`.** `Reread` cost nothing. Decoding is 3 µs an entry and folding 15 to 25, so decoding only matters when a ward is too large to stay decoded, and then only because two questions read whole charts: whether a chain skips a number, at each drawing, and whether a post is new.

| Change | Gain by itself |
| --- | --- |
| Each chart has an inventory that follows its new entries | A post and a drawing read no chart. So only 8,192 entries stay decoded, not 40,000, and the heap fell by 15 MB. |
| A dose on a long chart leaves what is due at once, and the fold waits | The fall in entries folded. With a server, such a dose used to stay due for up to 12 s. |
| The fold compares each pair of routes and amounts once | `fitOf` went from 3.1 s to 0.9, of 10 |
| An answer that changes nothing folds nothing | Opening a chart folded it three times, and now once |

A record still costs a fold of its chart, if later. Folding only what is new was not tried: stays, merges and alerts all look back.

## News

A list's tallies already say exactly what a chart lacks. So the new message need only deliver, and can be as lossy as is convenient.

| Option | At Ridgeback | Why it lost |
| --- | --- | --- |
| Ask for each chart that is behind | 17,000 chart reads on two cores, at 80 bytes an entry | The server's processor. Not built, but it is what 0.8.0 fell back on. |
| Each ward's entries, by position | 250 kB a phone, by arithmetic | 20 s of air. It is now the last step. |
| Only its care | Measured at a third of the size: 39 kB a phone | It is for apps that were closed, or whose sums differ. |
| Only the stamps of its care | About 25 kB a phone, by arithmetic | With slow phones, 4 s of air. Not built. |
| **An outline: a sum over each chart's care** | **4 kB a phone, measured** | |

An app that was open has the care as posts, and lacks only proof of that. The outline names the writes at those positions, as one range for each author, so the app knows which of its posts to add up. In the drill, two or three charts of 137 differed on most phones, and cost 0.7 kB more.

The first version was right, and still left phones in doubt for over 70 s. The drill had 60 phones in two wards, 20 writes a second, 10 Mbit/s and 13 minutes of outage. A log of each app's reasons found these:

| Fault | How it showed | Fix |
| --- | --- | --- |
| The list shared a lane with batches of charts | One waited 22 s, and was stale when it came | A lane each for lists, urgent charts and the rest |
| A list counted from when it was asked for | The first, which waits for the backlog, was fresh for 3 s | It says how long it took |
| A busy link is never pinged | Apps took the server to be rebuilding 30 s after it was whole. That was most of the doubt. | A later list ends that |
| The app went by the last list but one | 4 s more of an early list | It goes by a list once its care is here |
| Charts that only give an alert were urgent | 2.8 MB of summaries | Only the board's are |
| It asked which posts had stamps | 20 kB a phone, every 10 s, of charts that were behind anyway | It leaves those out |
| A form asked for its chart every 250 ms, and named 1 kB of spans | 2,617 requests, and 2.5 MB, in a rebuild of 100 s | One at a time, with a dense tally |
| Charts were deflated | 18 kB for each that was opened | The pages' codec: 7 kB. A joining phone's are still deflated, since that decodes in a quarter of the time. |

| That drill | Phones wrong at 30 s; at 50 s | Care ready, s |
| --- | --- | --- |
| News, and the form's fix | 48; 33 | Not in 70 |
| And the first three fixes | 14; 6 | Not in 50 |
| With all | 1; 0 | 32 |

In the last run the first list came at 16 s, and all but six phones were right by 25 s. The last was a slow phone that had been closed, whose 39 kB took 8 s. That was not traced. Without these changes, the drill was not run.

## Shares before pages

A long sync now pauses after its shares, until no waiting phone has shares to come. Only a unit test shows that. Its gain in `spread_s` was not measured apart from the spreading of writes, which came at the same time.

## A phone that joins

`web/test/speed/join.js`, in Chromium, with 400,000 events and the processor slowed three to five times.

| | The caveat goes, s | A chart at once: median, ms |
| --- | --- | --- |
| With news, and a new record's lower cost | 29, 54 | |
| Old pages wait until nobody is at the screen | 30, 35 | 491, 484 |
| Units of blood are fetched and folded before patients, and fetching does not wait for folding | 18, 16 | 514, 538 |
| What has just come is not compacted | 16 | 149 |

**Leaving the pages unread gained nothing by itself in these runs.** The longest stay was being folded again for each of its units, at 1.2 s a time. But a page takes such a phone about 2.5 s, by arithmetic, in which it answers no tap. The slowest chart still takes 2.7 s to open, which is probably that stay's own fold.

## Records that an app missed

| Option | Why it lost |
| --- | --- |
| Hubs name the charts that the missed records are on | At 60 writes a second, five minutes put a dose on most charts. Not built. |
| Hubs pass on each ward's saved entries | A hub would have to read pages, and be trusted. Not built. |
| **Hubs pass on the sealed runs** | |

The runs check themselves, and the app reads them as it does a sync's, so no rule of doubt changed. With one note saved a minute before the outage, doses in doubt went from 348 of 594 to 6, which are those of a phone that is really out of reach.

The first version stopped at the first position that nobody had. One phone that had been off for days would then have held up every other's request at its hub.

An app still doubts every dose if a later server than its last has saved anything, since only a list says where a term ended.
