# A ward's care first: what a hub does when the air is short

## The problem

These are the three drills with no server, at full size on seed 4301, built at `9dc95739`. The machine's load was 60 to 120 on 32 cores, so their times are rough. None lost, doubled or reordered a record, and each verdict named what it missed.

| Drill | Copied, p99 | Seen, p99 | Also |
| --- | --- | --- | --- |
| `narrow-channel` | 2.5 s | 109 s | 18 phones were destroyed, and took no write with them |
| `jam` | 8.7 s | 15 s | Copies recovered at once, and the view after 23 s |
| `outage-500` | 38 s | 115 s | Neither recovered in 92 s |

`narrow-channel` also said that care was never ready after its rebuild. That is the judge's mistake: three patients had each had surgery recorded by a destroyed phone. The app rightly doubts their doses, and the judge counts only doses and essential records as care. It was left as it is.

## Two instruments

Gains are from simulated time, where the machine's load does not count.

- **The model** is package mesh's hospital: the drill's workload on a model of its radio, with no app and no server. It replays exactly.
- **The whole stack** is package budget's site, with the real server, phones and apps on the drill's radio. A scratch test gave it each scenario's phones and channel, and timed copies and sightings as the drill does. Each figure is one run.

## The limit

At 5 Mbit/s, first copies take 40 points of the air. That leaves room for about 85 kB of posts a second, or 105 in the model.

| Each second | Posts | kB |
| --- | --- | --- |
| Each ward's own care, and that of open charts | 530 | 59 |
| Other wards' blood and arrivals | 300 | 33 |
| Notes and vital signs of open charts | 200 | 22 |
| Calls, with their answers and turns | | About 80 |

So the channel has room for each ward's care and little else, and then only in turns of 4 s or more. **2 s is out of reach there.** An outage also begins with about 1.2 MB of care to catch up on, which takes most of a minute at what is left.

## A narrow channel

Seen is at p99, in the model, for writes from 20 to 50 s into the outage. Each row has those above it.

| Change | Seen, s | Copied: median; p99 |
| --- | --- | --- |
| Before | Over 34 to 45: the run ended first | 0.72; 1.4 |
| Late posts go with each turn, and notes and calls give way | 28 to 30 | 0.74; 1.4 |
| So do other wards' blood and arrivals | 5.9 to 6.5 | 0.87; 1.6 |
| A member that is behind is sent 12 kB in a turn | 5.8 to 6.4. For the first 10 s, 16 against over 48. | 0.85; 1.6 |
| A member's period runs while it waits for the window | 4.5 to 5.0 | 0.82; 1.6 |
| The wait is measured from when the window first held the batch | 4.3 to 4.8 | 0.85; 1.6 |

In the whole stack, before the last two rows, the median went from never to 6.6 s, and p99 to 8.9 s, from 60 s on. The first 10 s' records took a minute. Copies stayed at 0.75 s and 1.7.

**The real drill did not agree.** With all of those it still gave 106 and 108 s at p99, on seed 4302. It has three powered hubs, and the other two are sent every post, which leaves members about 58 kB a second. That is only just their wards' care, so turns came 15 s apart.
A turn's 12 kB are counted before packing, and are about 45 posts. On the busier wards that many came between two turns, so the oldest never went.

| A late turn may have | Seen, p99 | Its mean, from 30 s on | Copied, p99 |
| --- | --- | --- | --- |
| 12 kB | 106 s | Over 45 s for most records | 1.9 s |
| **64 kB** | 64 s | 25 to 36 s | 2.1 s |

Each is one run. The last lost two writes, both under a second old when their phones were destroyed. **So care there is still half a minute late.** It no longer falls further behind.
The larger turn also tipped `TestCopyingRecoversWhenTheOnlyHubTurnsSlow` from 1.8 s to 2.2. Its cause was older: members that had left a slow hub together all dialled their second hubs together, 137 of them in 2 s. Those dials are now spread out, as at an outage's start.
Holding notes back from a standby hub would free about a fifth more for members. It was not built: a hub cannot tell a standby from another cell's hub, whose members would then doubt every dose.

**When to hold back notes.** At 9 Mbit/s the channel is only just too narrow. A form waits for its chart's notes, so holding those back early makes it warn.

| Notes wait once a member has for | Seen: median; p99 | Forms answered in time |
| --- | --- | --- |
| Never | 2.3; 8.0 | 80% |
| 0.3 s | 2.0; 7.2 | 55% |
| **1.7 s, when the form would have failed anyway** | 2.2; 7.5 | 77% |

**What it must not hide.** News that is held back stays queued, so word of who has been heard waits for it. A chart says that it is still fetching its notes. Checking that showed an older fault: a wristband or a bed was called free when a hub had not answered in 3 s.

## Copies on a narrow channel: tried, and not kept

A window that is fixed at 20 kB carries as many posts, and copies take 0.52 s and 0.9, against 0.87 and 1.6. But phones whose processors are slow need a wide one, and their acknowledgements look the same.

| The window follows | 5 Mbit/s: copied | Slow phones at 20 Mbit/s: seen |
| --- | --- | --- |
| **Acknowledgements and late copies, as it did** | 0.87; 1.6 | 1.8; 6.9 |
| Whichever way raised the rate squared over the round trip, each second | 0.65; 1.3 | 7.3; 18 |
| Whichever way the round trip moved with it | 0.69; 1.3 | 1.8; 8.5 |

The last gains a fifth of a second, in a model whose slow phones have no jitter. Real ones would narrow it by chance.

## A jam

At 2 Mbit/s, copies alone take 98% of the air. With all else free they take 1.6 s at p99, and with only the view free, 2.5 s. So whatever is sent as a jam begins takes several times as long to make up.

| Copied, p99, in the model | The jam's first 5 s | Its last 5 |
| --- | --- | --- |
| Before | 9.6 | 6.3 |
| **A jammed hub sends 2 kB a second, and not 16** | 8.1 | 5.1 |
| And passes on no `Confirm` | 7.9 | 5.0 |
| And holds back posts to other hubs | 7.4 | 4.8 |
| And members send no form's `Watch` | 7.1 | 4.3 |

The last three were not kept. They would make a healthy cell wait for a jammed one, or slow a form's finding that its hub is dead. Most of what is left is the 160 kB that the window lets out before any sign of the jam has come back.
In the whole stack the view was back within 3 s of the jam's end, and copies at once.

## 500 phones

The cause was [the server's list of hubs](bugs/N4302-slow-phones-were-listed-as-hubs.md). These are the whole stack's first 50 s with no server. Both have the changes above.

| | Copied: median; p99 | Seen: median; p99 | The same, in the last 10 s |
| --- | --- | --- | --- |
| The old list | 9.7; 51 | 30; 55 | No better |
| The new | 1.0; 4.1 | 9.0; 36 | 0.9; 1.6, and 3.8; 13 |

In the real drill, on seed 4302 and at a load of 70 to 100, copies took 4.7 s at p99 and sightings 48 s. That is one run, made before the 64 kB turn. `jam` was not run again as a drill.

The channel is still full, and its three hubs share it unevenly: one had no wait while another's members had 10 s.

## Offers before a raid

`raid-in-the-dark` made more offers than writes just before its raid. They are fifth and sixth copies. While time is skipped a hub is busy, so authors ask for four, and they add the rest once it is real again. Each is made once. In steady time there was one offer for each write.
That run showed [a real fault after the raid](bugs/N4304-copies-waited-for-dead-holders-after-a-raid.md).

## Wrong guesses

- That notes were what crowded out care. They were a sixth. Blood was more, and the rest was a queue that never moved.
- That simulated time had shown the narrow channel fixed. Its site had a little more room than the drill's, and the two fall on either side of what the wards need.
- That 500 phones collapsed from their handshakes. With fast hubs, 500 that all dial at once have their copies back in 10 s.
- That the longest wait could be read from when a member's turn was due. That time was not set while the window was shut, which is how the idle window was found.
