# A judge of clinical truth

**The problem.** The simulator judged no clinical fact, and the fold's own tests compared one fold with another. So each fix was checked only against the story
that prompted it. A review (by a model) traced 78 of the journal's bugs to inferred stays, identities and doses, and a quarter of the later bugs to earlier fixes.

## Design

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where does the truth come from? | A second, simpler fold; or the story | The story. Every act carries its patient and stay, which are never typed. A second fold would share the first one's guesses. |
| What is played? | The fold alone, on made-up entries; or real apps and a real server | The real ones, in memory under `testing/synctest`. They cost 35 to 50 ms a story. Three of the faults below were in the app's board or the list of charts, which the fold alone would not have shown. |
| How do two days pass? | Tick through them; or skip | Skip between turns, as the drill does. The calendar moves and no timeout does. A hundred stories share a site, and so the cost of its syncs. |
| How are answers read? | Go types; or JSON and CSV | As users read them. The judge then ran on 0.6.0's fold, and through the rewrite of `clinic`, with one import changed. |
| What excuses a wrong answer? | Any alert; or one about that question | One about that question. Nothing excuses a missing allergy, a wrong hazard, or a patient in care who is on no board. |

**What it does not judge.** A story while an undetectable slip stands, or while a stay's arrival or the last stay's discharge is still on paper. Times of doses, days of counts and
unfit blood, once a clock has jumped with no server. Splits, lost pages, reads in mid-rebuild, and the printed papers. Its staff never press To sort or acknowledge anything. It makes the forms' calls from Go, so it does not run their JavaScript.

## What it found

With 0.6.0's fold, and only the orders that 0.6.0 had, 9,576 of 20,000 stories got a wrong answer that was not marked. Each story counts under its first.

| Wrong answer | Stories |
| --- | --- |
| A finished order was offered, as after a discharge | 5,269 |
| A hazard of blood was missing, or only counted on the app's board | 2,525 |
| A patient was in care or had left, and the chart said otherwise | 602 |
| A dose was due at the wrong time | 571 |
| An export or the report was wrong, with no mark | 518 |
| Others, of which 16 were a patient on no board | 91 |

The new fold first failed 51 of 4,000. These were its causes. The shrunk stories are in `internal/harness/truth/testdata`.

| Cause | Fix |
| --- | --- |
| A move settled a disputed discharge in silence, though the patient had left and come back. The last stay's orders fell due. | The move raises `stay` if there was time to return. Registering them again says that they did leave. A move from paper settles nothing. |
| A clock that jumped in an outage put care in the wrong stay. | Care that only a plainly wrong clock files goes under To sort. |
| A late registration from the app passed for a return. | One that is dated before the last discharge names no stay. |
| A return was counted on the day when someone answered "New arrival". | It counts from its first triage or move. |
| A merge into a wrongly merged chart was undone with that. | The form joins the two wristbands that staff chose. |
| A ward kept or missed a row after a merge, a correction or a triage. | The board follows all of a patient's wristbands, and a triage has the list of charts judged again. |
| Care that named a stay with a disputed discharge passed for paperwork once the dispute dissolved. | The app names no stay whose bounds are in doubt. |
| A dose that was withheld beforehand in an outage took the earlier ones off the due list. | It goes by its writing, and not by its stamp. |
| The late discharge of a stay that nobody registered ended the return after it. | It ends the earlier care. |
| FHIR gave orders as active under a disputed discharge. | They are `unknown`. |

After those fixes, `soak -first 3000000 -n 100000` played seeds that had never been run, in six minutes on a busy machine with 32 cores.

| | Aim | Result |
| --- | --- | --- |
| Stories with a wrong answer that is not marked | 0 | **28, so the aim is missed** ([N570](bugs/N570-a-few-ward-stories-get-a-wrong-answer.md)) |
| Of those, a patient in care who is shown as having left | | 3, all on sites where a clock jumped |
| Of those, on a site where a clock jumped in an outage; otherwise with a slip by staff; with neither | | 20; 7; 1 |
| Stories in the app, with no outage and no slip, that end with something to sort | Under 1% | 100 of 12,397, or 0.81% |
| Answers that differed from the truth, and were marked | | 177,217 of 16.1 million |

[N570](bugs/N570-a-few-ward-stories-get-a-wrong-answer.md) says how the rest were mended, and gives the last run.

No story's first wrong answer was about an allergy, a hazard or the stock of blood. Every batch of fresh seeds brought new kinds of failure, so the rate on seeds that were used for mending means little.

## Where the judge was wrong

- It ignored the stop of a running infusion.
- It read boards 10 s after a write, where the manual allows 20. I took that for the cause of every stale row, and two real faults remained once it was mended.
- It called a chart wrong for naming the ward that the patient really was in, or the stay that they really had begun, before the paperwork said so.

Two doubts were added to those that it accepts, both for alerts that the product gained: `planned`, for a place, and `stay` about a discharge, for the orders of that stay.

## Stored records under both releases

Each wristband was folded by 0.6.0 and by this release. The comparison was a throwaway program, and ran before the last fix of a late discharge.

| Records | Wristbands | Left a board, or lost an open order or an allergy |
| --- | --- | --- |
| The kept folders of 0.3.0 to 0.6.0 | 28 | None |
| 20,000 ward stories, typed in 0.6.0's app | 26,472 | 232 left a board and 530 lost an order. Each is the truth, or is under To sort. No allergy was lost. |
| 3,000 of 0.6.0's random histories, which have no truth | 13,168 | With nothing under To sort, 11 left every board, 114 left one, and 47 lost an order. No allergy was lost. |

[What an upgrade changes on the boards](both-releases.md) explains the last row, and the faults that it showed.

## Hubs and sleep

Half of the outages with no server now have two hubs. Either every phone reaches both, or two groups each have one and meet half way through.
While everyone is in reach, a ward's phones are held to all that has been recorded anywhere, and not only to what they show.
That found two faults of the live view at once. A phone that had dropped a patient at a mistaken death never heard of the correction, and a return that was only a triage reached nobody.

In a third of outages the phones' monotonic clocks stop between turns, as a sleeping browser's does. Without that, the judge would seldom meet a record whose time is unchecked and yet right.
