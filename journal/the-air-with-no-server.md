# The air with no server

In `ridgeback-wifi`'s outage, a colleague's record of care was seen in 13 to 21 s at p99, a write was copied in 7 to 12 s, and the air was 82 to 97% full. Each should take 2 s, on 60% of the air.

## How it was measured

A scratch build of the drill logged every message between phones, every turn on the air, each hold of a hub's engine, and a CPU profile. The machine was crowded, so its times show causes and not gains.
Gains are from package mesh's simulated hospital: 180 phones, the drill's workload and its radio, and no processor. A **point** is a hundredth of the air.

## The slow records were mostly not the air's

The simulated hospital saw records in 2.1 s at p99 with the air 86% full. So the other 10 to 20 s came from something that it lacks.

| Cause | Evidence | Change |
| --- | --- | --- |
| A dose's form put the whole chart in order once for each write that colleagues listed. Both grow with the outage. | 18% of all CPU after 200 s | Once for all of them, and with no ordering |
| The form did all its work again every 50 ms while it waited for answers | 36 to 40% of all CPU, with the above | It is tried when its relay has said more, or after 400 ms: at most 12 tries in 3 s, against 61 |
| The engine's output waited for the app to take each report, and so for the two above | Read in the code, and shown by a test | Reports have a goroutine of their own |
| With no server an app reads its pages at once, and it held the engine for each | A quarter of all CPU in an outage's first 30 s | It lets go of the engine meanwhile |

A hub is somebody's phone, with an open app. So each of these stopped the whole site whenever it happened there.

## Where the air went, and the limit

| Each second | Before | The least, by arithmetic |
| --- | --- | --- |
| 1,100 posts to members | 160 kB, 22 points | 16: a signature is 64 bytes, and a write about 40 |
| Spread copies, 24 of each write | 80 kB, 11 points | 7, on fast phones only |
| Offers, forwards and replies | 76 kB, 8 points | 5 |
| Calls and their answers | 46 kB, 6 points | 4 |
| 520 turns | 30 points | 24: one down and one up for each phone in 1.5 s, and two for each write |

Collisions add about a tenth. So the limit is near 60 points while every promise is kept as it is, and 40 is out of reach.

## Each change

Each row has those above it. These are seconds 65 to 125 of the simulated outage, which have a whole turn of spreading. Times are at p99.

| Change | Air | Seen, s | Copied, s |
| --- | --- | --- | --- |
| Before | 0.864 | 2.10 | 1.12 |
| Slow phones take no spread copies, where most of their ward is fast | 0.750 | 1.74 | 0.82 |
| A post of care does not wait for its author's last offer | 0.751 | 1.68 | 0.89 |
| A member's period runs from the first thing that waits for it | 0.723 | 1.71 | 0.82 |
| Posts are packed by package predict | 0.681 | 1.69 | 0.75 |
| So are the short messages between phones | 0.624 | 1.69 | 0.73 |

| Other channels | Before | After |
| --- | --- | --- |
| The first 20 s: seen | 6.4 s | 3.7 |
| After a jam of 10 s: seen; copied | 11.2; 1.36 | 6.1; 0.92 |
| 5 Mbit/s: copied. Records are still not seen in time. | 1.48 | 1.42 |

## A backlog that never came

Posts that a phone lacked when it subscribed, or that did not fit a batch, went only while under half of the window was in use. On a channel that is nearly full, news alone keeps more than that in use.
Now 3 kB of a backlog also go with each turn's news, unless first copies are held up.

| The first 45 s at 9 Mbit/s, simulated | Seen: p99; the slowest | Copied, p99 |
| --- | --- | --- |
| Before | 24.9; over 56 s | 1.58 |
| After | 9.1; 10.9 | 1.80 |

A drill's window was also found shut at the end of a skip, and took 4 s to open. Skipped time no longer closes it. What that gains was not measured.

## The packer

Sizes are of a write without its signature, from a drill's own batches after 50 s.

| Way | Bytes | Why, or why not |
| --- | --- | --- |
| zstd, with the link's last 32 KiB as a dictionary | 74 | A batch of five is too small for its tables, so its literals go raw |
| **Two guesses from 64 KiB of history, then bits from three mixed counters** | 48 | Chosen. It takes about 40 µs a post at each end on a crowded machine, twice what zstd took to pack one, and 160 kB for each subscriber. |
| The same with twice the tables | 44 | 100 kB more for each subscriber |
| The same with an eighth of the memory | 82 | Used from a member to its hub, and by a server of over 400 phones |

It was no better than zstd for the lists of who has been heard, so those stay as they were.

**Packing broke a hub's stepping down.** A hub with a slow radio could now just keep copies going, by starving the live view for good, and so never found its holders slow. A narrowed window now counts too.

## At full size

These are the last 20 s of the whole outage, on 16 cores, with the other changes of those hours. Each is one run.

| | Before | After, twice |
| --- | --- | --- |
| Seen, p99 | 21.1 s | 2.48, 2.53 |
| Copied, p99 | 12.0 s | 1.71, 1.06 |
| Air | 0.82 | 0.80, 0.81 |

**Seen and the air still miss.** Hubs send 195 kB of posts a second there, which is 38 points, against about 130 kB in a short outage. The excess was not traced. It may be the care that a phone fetches for another ward's chart, which grows with the outage, or what the skip leaves.

## Not built

| Idea | Why not |
| --- | --- |
| Members take their hub's word, and get no signatures | 10 points, but a stolen hub could then forge a record |
| Half-aggregated signatures | 5 points. It needs curve arithmetic that the app has no room for, and a member could not pass a post on. |
| A dose's form does not fetch the chart's notes | 5 points in the drill and none on a ward, where the chart is open anyway |
| Replies wait for the member's turn | Under 3 points, and copies would take up to twice as long |
| A window that falls to a quarter at most in one step | It queued 59 kB on a jammed channel, where a test allows 32 |
| A window that is slower to close | My guess for the late records. With the Wi-Fi stopped for 1 s in every 20, or members busy for up to 1 s at a time, the simulated hospital still saw records within 4 s. |
