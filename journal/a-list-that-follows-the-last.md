# A rebuild's lists follow from the dead server's last one

**The targets are still missed at Ridgeback.** All 180 phones are now right from 20 to 23 s, where they never were. But the syncs that follow the rebuild put some behind again, so `care_ready_s` was 155 in the one run that was taken to its verdict.

Ridgeback here is `ridgeback-wifi` with its outage cut to 60 s, on a site that an earlier build had prepared. The drill had 12 cores of a machine with about 300 runnable threads, and often filled them. Each row is one run, so the times are rough.

## The problem

A trace had each phone's fault at each look, each app's lists and news, and the server's state twice a second.

| When, s | Who was wrong | Why |
| --- | --- | --- |
| 0 to 23 | All | The tail and a backlog of only 4,000 writes were coming, behind up to 75 uploads of old pages. |
| 23 to 35 | All | The 4.5 MB directory was coming, and the 12 pages after its snapshot. |
| 35 to 55 | All | The first list was being folded: about 6 CPU seconds, beside the API's readers. It was stale when it came. |
| From 1 until the list | 74 to 140 | They lacked a post from the move between relays, or had just opened. Only a list's news mends that. |
| For good | 10 to 45 at a time | "Awaiting news". These were not always the same phones. |

The last was the app's own doing. It goes by its last list until the next one's care has come, but only if that list was asked for within 10 s. Early lists are asked for every 8 s. So any list that took 2 s to come was adopted at once, and put every busy chart in doubt until its news came.

## The decision

The server already borrowed its phones' list, to send them changes. That list also says which charts were in use, and what each had. A term counts each chart's entries afresh, so **its tallies plus the entries since are exact, with no old page and no fold.**

[An earlier entry](ridgeback-at-the-screen.md#designs) turned this down, since any chart with a move must be judged. It need not be: the list can keep every chart that was written on, in every ward that it was in or was moved to.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| For how long? | Until the snapshot's list is made; until the ordinary one is | The ordinary one. That spares the fold, and a change of 4,000 lines each way. |
| A chart that the old list lacks | Never ready before the directory; ready if it has begun since | The second, which is what an app does with a hub. Its chart and forms still say that the server is rebuilding. Once the snapshot has come, it is ready only with its past. **That gave a wrong answer, and [the first has replaced it](bugs/N2602-a-returning-patients-dose.md).** |
| Which wards? | Each author's too; only those that moves name | Only those, and every author's after a discharge. See the wrong guesses. |
| Holes in the tail | Wait for them; name their charts | Name them. In one run 12 holes lasted over 30 s, and the snapshot's list came in place of this one, at 58 s. |
| An app keeps its hub's word until the list comes | | Not built. The tenth that opens late sets the measure anyway, and the wait is now 11 s. |

## What each change gave

Each row has those above it, and whatever [the work on the air](the-history-among-the-apps.md) had by then. So the rows do not part the two.

| Build | First list, s | Phones wrong |
| --- | --- | --- |
| Before | 55; not by 62 | Never under 58 of 180 in 110 s |
| Lists from a borrowed one, for every author's ward; a slow list is not adopted early | 13.0 | Never under 130 in 48 s |
| Only moves and triages add wards; one loan of each list; stamps of posts are folded later; silent phones are asked after soon | 11.5 | 5 to 13 from 52 s. The drill itself stood still for 10 s. |
| Triages add none; a stale line is doubted only for its own chart | 15.7 | At most 2 from 32 s |
| No old pages are asked for while the backlog is coming | 11.3 | None from 20 s |
| The same, twice more | About 12 | None from 23 s, and from 22 |

| Change | By itself |
| --- | --- |
| A lender has 8 s, not 2, and its list's phones wait for it | Lists that went up fell from 1.3 MB to 0.3. |
| An app asks again soon while an early list names silent phones | On the small site below, all were first right at 17 s with one early try, and at 3.5 with this. |
| The app's smaller costs: see the commits | Not timed apart. With the narrower wards, the drill's CPU in a rebuild's first minute fell from 581 s to 376, though it stood still for 10 s of that. |

The run that was taken to its verdict lost nothing, and made no false claim.

| Seconds | Before | Now | Target |
| --- | --- | --- | --- |
| `care_back_s` | Never | 23.3 | |
| `care_ready_s` | Never | 154.8 | 10 |
| `board_s` | 157 | 158.3 | 20 |
| `settled_s` | A quarter was back at 170 | 77.2 | 23 |
| Seen; protected, at p99 | 11 to 23; 8 to 10, on an idle machine | 15.3; 6.3 | 3; 2 |

In a traced run, both p99s were met in most spells of 5 s after the first 18 s: 1.5 to 2.9 s, and 0.5 to 3.2. The first 10 s spoil them.

A small site shows the design without the crowd. It is `four-wards` with 20 writes a second, 8 Mbit/s, two server cores and 30 s of outage. The builds ran in turn, on shared cores.

| Seconds | Before | Now, without the last row |
| --- | --- | --- |
| `care_ready_s` | 35.3, 28.9, 19.2 | 4.1, 3.6, 3.4 |
| `board_s` | 28.1, 16.7, 21.7 | 16.2, 19.6, 25.8 |
| `settled_s` | 9.3, 9.0, 10.7 | 8.8, 9.9, 9.0 |

After 20 minutes of outage there, `care_ready_s` was 12.2, and promise 13 was missed: 7.7 s and 3.7.
With four real apps, 1.2M events and no radio's limit, boards were free of doubt at 1.3 s and forms at 5.5. No dose took over 0.7 s to show. The server's board came at 20.9 s.

## The roofline

One kB to or from every phone takes 0.15 s of the air, and ordinary traffic takes about half of it. These are by arithmetic.

| What care waits for | 60 s of outage | 20 minutes |
| --- | --- | --- |
| Handshakes, subscriptions and what each phone carries | 1.8 s of air | 1.8 |
| The loans, the tail and the backlog | 0.5 | 1.8 |
| The list, the outline and the care that differs: about 10 kB each | 1.5 | 1.5 |
| The care of the tenth that was closed | 0.2 | 0.6 |
| **`care_ready_s`, in half of the air** | **8** | **11** |

It was 21 with the snapshot. The air was 99% full for the first 20 s, mostly of short messages. Each round trip then takes over a second, and the tail and the backlog need many.

## Wrong guesses

- **That it was safe to list a chart for each author's ward.** Doctors write in every ward. A ward's outline had 205 charts, of which 65 differed, against 118 and 18. Its phones then fetched those long stays.
- **That a chart which the old list lacks belongs to its authors' wards.** A test compared each line with the first ordinary list's. A patient who may be back is in the ward that they left too.
- **That the server's loop was busy with `order.Index.Order`.** It was in no profile's top. The loop took 5 to 7 CPU seconds in a minute.
- **That the new silences needed only one more list.** The server gave its last one again for 3 s.

## What is left

- **The board.** The early board had taken 20 CPU seconds, and was unfinished when the rebuild ended. It came 80 s after that, probably because the fold began again on whole charts. That was not traced. The drill watches until then.
- **The syncs after the rebuild** fill the air, and up to 64 phones were over 3 s behind at times. With the board, that sets `care_ready_s`.
- Posts that are lost in the move from a hub still wait for the list.
- A phone with no charts asks for the used blood of these lists, which the server may lack, under each of them. It asks for patients first. That was not measured.
- One phone at a time doubted a chart that was "not ready on the list", for up to 4 s. That was not traced.
- The simulator's phones lend no list, so no drawn story has these lists. The tests are in `census/sequel_test.go` and `server/sequel_test.go`.
- The whole outage of 20 minutes, `six-weeks-grown`, `two-days-dark` and sites in pockets were not run.
