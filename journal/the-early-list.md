# The list, the board and the report, before the old pages

## The problem

A replacement gave apps their first list of charts in use about a minute after it started, and 8 minutes at six weeks. Until then every dose was doubted. Its own board took 200 s.
Four folds (list, board, blood, report) each waited for the whole history, and then read all of it to find about a thousand patients.

## The decision

A snapshot carries a **shortlist**: the charts in use, and those written on that day. Any other chart that has no entry after the snapshot is not in use.
A `CareView` reads a chart as the snapshot plus the pages after it. The early list, the early answers to phones, and the early board all read through that.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Which doses does a snapshot carry? | A day's for each open order; those that a fold shows to matter; all | All, for a chart in use. An order is closed by its dose, a slot is numbered by counting, and a later correction can bring back any earlier one. Each shorter rule needed a second fold to check it, and a way back. |
| Does an early chart use the old pages that have come? | Yes; no | No, unless somebody has it open. With them it changes at every page, and must be judged again each time. Without, a list after the first takes 30 to 120 ms. |
| What does a line count? | The entries at hand; every count up to the last | Every count. A snapshot omits the observations between doses, so exact tallies would take a span for nearly each of its 50,000 entries, for every phone. An early answer says which counts it stands for. |
| Who folds the whole history? | The list; the summaries | The summaries, once, and last. They tell the list of any chart that it has missed. The list does so itself only if it has neither a shortlist nor an earlier list. |
| How far back is "that day"? | 26 hours; since the site's midnight | Since midnight. With 26 hours, a test found a patient who had left two days before in a phone's snapshot. |
| Does the early board wait for a chart that the snapshot left out? | Yes; name it and go on | It waits, and has those pages fetched first. A program that ignored the names would take a short board for the whole. |
| After an upgrade, is a board of the current charts complete? | Say that it is; refuse it | Neither. It is given, with the old charts as an exception. |

## Wrong guesses

- **I took the list to have about 1,000 lines.** On the drill's history of 1.2 million events it has 4,900 to 6,300, and it grows with the history. Most are used units of blood: some have an alert that nobody acknowledges, and the others give a long stay an alert.
  The first build named them all, and 4,029 of 5,799 lines waited for their pages. A shortlist now leaves out the second sort, since judging the patient finds them again. It names the first sort apart, as dormant.
- **I had the first ordinary list replace the early one at once.** It reads the long stays whole, which takes seconds, and apps doubt after 20 s with no list. It is now prepared beside the early ones.
- **A change of zone was to judge only the charts in use.** An existing test has a patient whom the zone brings back into care, so the newest 32 pages' charts are judged too.

- **I left quiet charts out, as before.** The drill's played history leaves over a thousand patients in care and quiet, and 1,160 of 1,839 lines waited for their pages. Their lines are now handed on in the shortlist, with their tallies, and the snapshot has their outlines for the board.
- **I thought that an app would not miss the used blood.** An unlisted unit counted as behind under every list. 24 phones asked for 27,000 charts in each 10 s, and doubted every dose. It cost the rebuild 10 s.

## What each change gave

Each row is one run of a drill with 24 phones, Ridgeback's 1.2 million events, load and channel, and two server cores. The machine had a load of 50 to 160 on 32 cores, so the times are noisy. Each row has the changes above it.
The last two also have the apps' catching up by ward, and the first two had a longer outage.

| Seconds from the server's start | First list | Lines that wait | Board, blood and report | Settled | Server's CPU |
| --- | --- | --- | --- | --- | --- |
| Before | Not traced; apps were right from 62 | | 38 | 16.4 | 11.6 |
| The early list, with every line named | 9.5 | 4,029 | Over 50 | 30.8 | 26.1 |
| Without used blood, and with the early board | 4.7 | 1,160 | 49 | 29.9 | 44.6 |
| Quiet charts handed on; no folding while a reader waits; a chart folded once for all who ask | 4.7 | 0 | 9.8 | 28.0 | 26.7 in the next run |
| Apps do not wait for used blood | Not read | | 9.0 | 18.8 | 18.5 |

The third row's CPU had 13.7 s of the board's folds and 12.5 s of answers to phones. With the fourth row's changes those were 3.7 and 6.4 s. The three changes were not timed apart.

With 5 million events, of which 12 hours were played, the list came at 3.0 s and the board at 6.4 s, and the rebuild ended at 68 s. The first ordinary list then took 1.0 s.

## Costs

- A snapshot of that site is 0.7 to 1.6 MB, where it was 0.7. It took up to 11 s to make, of which 7 were a fold that has since been cut short.
- The server's peak memory in the rebuild rose from 237 to 434 MiB, with the screens fed.
- The list of all blood waits for every patient's fold too, after an upgrade.

## What is left

- The API's early chart still doubts an order whose last dose is over four hours old, though the snapshot now has that dose. The early board calls no dose due.
- A snapshot has since gained the units of its patients, without which the early board lacked their alerts ([N2352](bugs/N2352-early-board-drops-blood-alerts.md)). The figures above are from before that.
- A chart with two spellings, or a donation of several bags, is in no snapshot. The early board or stock waits for its pages.
- The early board reads each patient in care twice: once for the row, and once for the report.
