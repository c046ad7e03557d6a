# Pictures in order, and for a whole mission

Once [a picture followed its record](a-picture-follows-its-record.md), three things were left. A rebuild fetched pictures in no useful order. Nothing had timed it. And no plan had been played for longer than two weeks.

## What took the air

The roofline is the pictures' own bytes. On the drill's 20 Mbit/s Wi-Fi a lone sender of symbols carries 1.64 MB a second, so 61 MB is 37 s.
We timed a raid on 60 phones with 152 pictures, once for each row, on a very busy machine.

| | Until all were back | What else had the air |
| --- | --- | --- |
| Before | 123 s | Charts: 3.7 and then 6.8 MB in each 10 s |
| Charts carry only a picture's short fields | 86 s | The outage's five pictures: copied between phones, sent up, copied three times, and coded |

Symbols came to 1.05 times the pictures' bytes, and filled the air whenever they had it alone. So what is left is a fixed cost of about 45 s, and no cost for each picture.

**Wrong guess:** that the planner was slow, since one picture came in 20 s. It was the apps. A program may write a picture straight on a patient's chart, as the drill does, and every app then fetched it in the lane that staff wait on. The app shows only its short fields.

| Option for such a chart | Why not, or why |
| --- | --- |
| Leave the picture out | Staff would not see that there is an X-ray. |
| Send it bare | The app would call it missing, and doubt the chart. |
| **Send its short fields** | Chosen. The screen is the same. The result fails its own hash, so it cannot be stored as the picture. |

## The order

A want is now for some of one page's pictures, in one of three turns: opened, in care, and the rest. A separate planner for pictures would have copied the choice of holders, which is the hard part.
An opened picture does not wait for old history, but it is not a stage of its own either: the site would then have said `rebuilding` for a picture.

The code that places shares knows no charts, and the app's pictures are on entities of their own. So package `incare` reads the charts in use, and only while a rebuild fetches pictures or room is short.

## Idle air

We first meant to send pictures' shares in a lane of their own, after the sync. But a phone in a pocket sleeps when its sync ends, and would never have had them.
So they stay in the sync, and are rationed when it is planned: 16 MB on the way to all phones, 5 s of one phone's link, and 64 kB while a rebuild fetches pictures.
A very low weight in place of that would have held each phone's next copy of the records behind them.

**What failed.** To code every new picture ahead of the repairs left many begun and none thick, with all their plain copies still taking room. Only the newest eight go ahead, and only while the air is short.

## Fifteen months

`TestAMissionsPicturesOutliveARaid -whole-mission` plays the planner alone, with no bytes: 250 phones of 750 MB, 30,030 pictures and staff who stay five weeks, at an eighth of the bytes and budgets.
Every picture is thick in every week, and none of 65 raids loses any.

It found that pages and pictures planned their longest shares into the same room. From about week 21 a newcomer would have filled it with pages first.
Pages now keep what lets any fifth of the phones return them. Pictures come next, and pages' still longer shares last.

## When the phones are full

A mirror already had such a picture. What was missing was to say so, and to let its author go. The author keeps the picture until then, so nothing is dropped on a mirror's word but by a phone that is leaving anyway.
The label stands only while that mirror is connected. To remember it would have been a claim about a disk that nobody has seen since.
