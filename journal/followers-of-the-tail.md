# In a busy hour, only a few phones follow the tail: built, and undone

The design below is in `781609d2`. It freed no air, and it gave wrong answers, so it was [taken out](#why-it-was-undone).

## The problem

Each open app asked to sync every 4 s, and so for every write of the site: once loose, at about 45 bytes, and again in its page. At 60 writes a second and 180 apps, one in nine of them slow, that is about half of the air, beside all else.

`ridgeback-wifi` with 120 s of routine, in place of 10, shows what is steady. A point is a hundredth of the air.

| In routine | The first 10 s | 120 s |
| --- | --- | --- |
| Air in use | 93 to 96 | 97 |
| Runs: syncs, receipts and copies | 20 to 22 | 13 |
| News | 6 | 19 |
| Batches of charts, and their requests | 6 to 7 | 11 |

**The large syncs are the drill's start**, when every app asks for the tail at once. After that syncs are starved: 30 ended in 120 s. So each app asks for its ward's news as well. Whenever a sync did end, its app fetched other wards' summaries, which the next sync would have brought.
After a rebuild every phone's shares went before any phone's pages, and no run reached `spread_s`.

## Options

| Option | Why, or why not |
| --- | --- |
| Sync less often | Each write still crosses to each phone. Only a phone that waits for the page saves the loose copy. |
| Every app keeps to the period in a busy hour | The cheapest. But a raid could then lose all since the last page, which is about five minutes. |
| The app decides, from its lists | It cannot know who else follows, and would fetch the tail once as it opens. |
| Build the page from the loose entries, on the phone | It saves the page, which is the smaller part, and takes a cheap phone seconds. |
| **The server lets 24 fast phones follow, shared among the wards, and declines the others** | Built. As many hold each write with no server. By the sizes above they take about 5 points. |

After an outage, one follower of each ward is sent its pages before any other sync starts. That is about 13 MB, against 66 for everybody's shares.

## What it gains

These are single runs on machines of 8 cores, some with starved apps, so they show little more than the direction.

- **`spread_s` came at 144 s**, in a build that also had other changes.
- **Routine air did not fall by this change alone.** It stayed at 96 to 100, since the starved syncs had been getting only what was left. News, posts and writes fill the channel by themselves.
- Batches of charts still take 6 to 13 points, and most of their bytes are other wards' summaries. A rule that asked for those only once an app's syncs had reached its list was built, and not kept. While the calendar stood, the drill's apps never finished opening, and its gain had not been measured.

## What it costs

A declined app's summaries of other wards can be ten minutes old, and a slow phone's older. Find, the overview, a worklist and another ward's beds insist on syncs while they are in use, and the first three say that they are behind until one comes.
If the server is lost meanwhile, a patient who then comes from another ward has doses in doubt. Starved syncs had the same effect.

## Wrong guesses, and what is open

- **That declining the syncs would free the air that they seemed to take.** That figure was of the drill's first seconds.
- **That an app which is not yet declined has no reason to fetch summaries.** It does so after any sync that was long, or left out the tail.
- In the rebuild after 120 s of routine, batches of charts took 11.7 points, against 5.5 before. Older summaries may be the cause. It was not traced.

## Why it was undone

An independent tester (a model) ran it on real processes, with 54 phones and 40 writes a second. With 48 phones, where no sync is declined, each case passed.

| What happened | Why |
| --- | --- |
| A move into another ward's taken bed drew no warning. | The form took the list of charts as evidence that it had other wards' entries. |
| After the server died, a patient who came from another ward had no allergy on the board, and a unit that another ward had given drew only a question. | An app asks its hub only for what came after its list, and for its own ward. |
| A raid that left one ward lost 704 of 2,846 safe writes, from the last 17 s. Without the change it lost none. | A follower that was put away kept its place for 20 s, and a declined app waited 30 s to ask again. |

So much of the app rests on its having the whole site's last seconds. The first two also showed whenever syncs were merely late, and are now fixed (N4010 to N4012).

In simulated time the air was 97 to 100% full with it, and as full without. What it did gain is given up: `spread_s` came in one run, and after the server's death apps fetched under 1 point of missed records, against 10.
