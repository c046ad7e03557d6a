# One table of who has been heard

This replaces the designs in [silent phones](silent-phones.md) and [calling the roll](calling-the-roll.md).

## The problem

0.8.0 had two models of doubt. A server knew which phones had been put away, and forgot it when it stopped. A hub knew only who was speaking now.
So wherever staff work shifts, an outage or a restart put every dose in doubt, and a warning that is always there is no warning.

`TestDoubtIsRareWithAThirdOfThePhonesAtHome` was written first. It has 12 apps, four gone home, and overdue orders that get no dose for an hour.
For one minute a phone in use is out of reach, which is the 6 doses that every row rightly doubts.

| Doses in doubt on boards, and on forms | 0.8.0 | Now |
| --- | --- | --- |
| An ordinary day | 6 of 594 | 6 of 594 |
| An outage with a hub | 594 | 6 |
| After a restart of 10 s, with a hub or without | 594 | 6 |
| After a rebuild, with a hub | 594 | 6 |
| If the four go home in the outage, with unsaved doses | 594 | 6 |

## The design

Each phone signs a row: in use, or put away with these writes. Relays keep the newest, and copy them to each other with one message.
A silent phone is excused if its row says put away, the reader has what the row names, and some relay has been listening ever since.
That last is the **watch**, and it is what lets an outage with no hub keep the old doubt without any guess at who had gone home.

| Part | What it alone gains |
| --- | --- |
| The server keeps its best hubs told | The outage's row. Without it a hub has never heard those who went home. |
| Hubs tell the next server | The rebuild's row |
| Relays store the table, and the time every 10 s | The restart's row with no hub, and a hub's own restart |
| A hub's report of a phone has the number of its row | The last row: it shows that the posts came before the phone was put away. |
| A list's silences are sent only when they change | About 1 kB in each list while 32 phones are named, by arithmetic. |

The first four were not timed apart, since each case is all or nothing. `TestWhoHasGoneHomeOutlivesEveryRelay` takes the relays away in turn, twice.

| Option | Why it lost |
| --- | --- |
| Every phone is kept told by the server | At 180 phones a row changes about once a second, and each change would be 180 turns on the air. Only a relay can vouch for a watch anyway. Not built. |
| The watch as an interval of the site's time | One slow clock joins two intervals across a gap. Ages, and a flag on each entry, need no clocks to agree. Not built. |
| An app with a server works silences out itself | They must hold for the records that its list names, so they travel with the list. It is the same function. |
| A row counts its phone's writes on each chart | Up to 3 kB late in an outage, to each colleague, whenever a phone is pocketed. Not built. |
| A server passes on every signed answer | About 3 kB for each dose in a ward of 30. An app trusts its server for everything else, so it gets only the answers that list a write. |
| A relay that hears nobody keeps no watch | A small site's browsers are all frozen for much of the day. A relay is deaf only if two phones were in use as the silence began. |

## Wrong guesses

- **That a row needed no list of posts.** A nurse gives a dose and pockets the phone, so it is not called, and a hub that dropped the dose went unnoticed by the form. An old test caught it, because its helper hides the app after each write. A row now names its last 16 records of care.
- **That a server could excuse a phone once it had seen it with nothing to hand over.** The row goes ahead of the writes in the same turn, so that was true a moment too soon. It was found by reading. The server now looks the writes up.
- **That a hub should forget its watch on subscribing elsewhere.** At the start of an outage the best hubs subscribe at each other, and all would have forgotten.
- **That the hubs needed only rows.** 0.8.0's blanket doubt also hid a dose from the API whose keepers had all gone home. The server now tells its hubs how far it has got, and which charts the API has just written on.

## What can no longer be warned of

[The clinical rules](../docs/clinical-rules.md#doses-and-warnings) name each case. The judge of claims, `TestNoGivenDoseIsPlainlyDue`, changed in one way.
It never let a nurse give a dose if her last word to the server was "put away". That now holds for her last word to a hub too, and through a restart. After a long outage with no hub it demands all that it did.

5,500 fresh stories passed, 500 of them after the last two small changes, and 1,600 more on earlier drafts. None failed. That is short of the 20,000 that are wanted.
With a planted fault, in which a row that says "in use" never replaces one that says "put away", 37 of 62 stories failed. With the watch's gaps ignored, **none of 62 did**: few stories have a nurse pocket her phone, leave, and give a dose after an outage. The tests of package `heard`, and `TestAPhoneThatLeftInAnOutageMayHoldADoseThatWasFarTooEarly`, demand that case.

## What is left

**An app that was in a pocket when the server died still doubts every dose,** if anything was saved since its last sync. It knows that it lacks records, and no hub can give them.
With one note written a minute before the outage, the outage's row is 348 of 594. On a busy site that is most apps. It needs a relay that passes on saved records, as below.

A board still takes up to 25 s to miss a phone (R4). Wi-Fi that fails while a wired hub stays up is noticed only if two phones were in use.

Not counting tests, the code grew by about 700 lines, where it was expected to shrink by 900. A hub's `Heard` reports, and `live/outside.go`, still stand beside the table.

## The air

These were counted on the apps' links in virtual time, so the machine's load does not matter. One ward has 20 open apps and a hub. Each row is a minute, and a dose is checked and recorded each second where it says so.

| Messages; kB | 0.8.0's design | Now |
| --- | --- | --- |
| A server, idle | 2,900; 60 | 2,900; 61 |
| A server, with doses | 7,375; 457 | 7,708; 507 |
| The outage's first minute | 752; 165 | 772; 133 |
| A hub, idle | 456; 69 | 459; 21 |
| A hub, with doses | 5,977; 1,339 | 4,828; 566 |
| A rebuild | 3,405; 222 | 3,438; 215 |

With a server, a dose costs a tenth more bytes, for the nonce and the topics, and an eighth fewer turns from the phones. It was 591 kB while each phone signed an answer that listed nothing.

The drill ran in pairs, with 60 phones in two wards and a hub on the Wi-Fi. The machine had 100 to 200 runnable threads on 32 cores, so **its times show little**, and both designs miss their promises in every run.

| 0.8.0's design; now | Outage's share of the air | Copied, p99, s | Seen, p99, s |
| --- | --- | --- | --- |
| 30 writes a second, while every form called its ward | 0.86; 0.76 | 3.9; 6.4 | 11; 23 |
| 30 | 0.74; 0.64 | 4.8; 5.4 | 44; 75 |
| 10 | 0.35; 0.37 | 5.4; 4.8 | 14; 15 |
| 10 | 0.37; 0.34 | 7.4; 4.2 | 19; 16 |
| 10 | 0.35; 0.29 | 7.1; 6.3 | 14; 20 |
| 10, after a lead-in of 40 s, on a quieter machine | 0.48; 0.31 | 2.3; 2.4 | 6.9; 6.5 |

After the first pair, a form that must warn anyway calls nobody, as in 0.8.0. The last pair is the only fair one, and its two runs were not made together. Two more seeds of the new design gave 0.30 to 0.32, 2.4 to 2.5 s and 5.3 to 6.2 s.
In the three pairs before it, the 10 s after the apps opened took 0.46 to 0.51 of the air, against 0.24 to 0.36. That was not explained. Over the 40 s lead-in it was 0.28, against 0.31.

**Calls are the largest load in both designs:** two messages for each phone in use on the ward, for each dose. A relay that keeps one `Confirm` in flight to each phone, with all that wait, would make a jam cheaper.

In at least two runs of each design, the drill never ended. In three whose logs were read, one app doubted one chart for good after the rebuild. By reading, a form's answer from the rebuild still said so, and only an open chart is asked for again. A later list now ends that: `TestAFormThatWasCheckedInARebuildLeavesNoDoubtOnTheBoard`. The new design's two seeds then ended.

## How these messages can carry the rest of the relay

| Next | How |
| --- | --- |
| A server passes on care | `Watch` and `Posts` need only a link and `Topics`, which a server now has. It would run the hub's side of `live` for its sessions, and judge each post as it judges a write. `Heard` then comes from the server too, and an app can use `hubReader` alone and drop the silences in its list. |
| A hub bridges to a returning server | It is already that server's follower, and has given it the table before the rebuild ends. A bridged phone's row arrives in `Table`, which never counts for the roll call. `Confirm` already crosses hubs by its nonce, so the server can be one more. |
| Apps catch up by chart | `Progress.Settled` and `Searched` say which positions an app lacks, and which a hub has seen named. A hub that keeps those entries can answer `AskChart`. |
| Spreading | A row's `Unsaved` tells every relay what a departed author wrote, so it can see what it lacks. `Exchange` is the pattern: remember what the peer has, and send the rest. The table says who is lately in reach, and in which ward. |
| Pacing | `Table` is state and not a log, so it can wait for any window and only grows more compact. `Confirm` and `Confirmed` should go first, since a nurse is waiting. |
