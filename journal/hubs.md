# Hubs on a shared channel

The simulator's stories of copying all passed. The first drill of 180 phones on Wi-Fi then copied 30 of 1,200 writes in twenty seconds of real time.
The simulator has no airtime, and the drill's hops had hidden the fault too, since in a hop no packet waits for another.

Each figure here is one run of 180 phones at 60 writes a second, with every ninth phone at 2 Mbit/s. The 32 cores were shared, at a load of 30 to 150.
Airtime depends little on that, and waits somewhat. The scenarios are `outage-begins`, `hubs-are-hit` and `hub-turns-slow`, which measure from the server's death.

## The rush of handshakes

My first guess was a slow hub. That was wrong, or at least not needed: with six fast, powered hubs the channel was just as full. Airtime by phone showed no
busy hub at all. A link takes about twelve messages, each crossing the air twice, or roughly 11 ms. So 360 links fill the channel for four seconds. Each phone gave up on a dial after
0.6 s and began another, and those handshakes kept the channel full for as long as we watched.

| Design; each row adds to the one above | Channel full for | Copied, p99 | Airtime in the first 40 s |
| --- | --- | --- | --- |
| Two dials at once, and another every 0.6 s | all 40 s | never, for most | 96% |
| One handshake at a time; more patience once TCP has connected; dials that no write waits for are spread out; an offer's timeout follows the measured lag | 12 s | 5.8 s | 48% |
| Only listed phones answer mDNS, and nobody asks until a remembered hub has failed | about 3 s | 2.5 s | 32% |

The changes in the second row were made together, and not measured apart. The third was found because some fast phones that were neither hubs nor holders each used 68 ms in two
seconds: they were receiving 180 answers to a search. If the drill had not charged for mDNS, that would have been found in the field.

We did not try keeping links to hubs open while there is a server. It would remove the rush, but saying "present" on 360 links every 30 s is an estimated 2.4 points of an ordinary day's airtime, and one is allowed.

## Slow hubs

A hub at 2 Mbit/s takes 70% of the airtime by itself, and the rest is retries: 2,139 of 2,376 writes were still not copied after 40 s. One site in nine would have drawn such a hub,
because a server learnt phones' speeds only from a rebuild. It now times the phones on its list with 24 KiB each, every ten minutes. Slow ranks below unpowered, against the design's
"powered ones first". With the only powered phone slow, airtime then fell from 100% to about 30%.

A hub can also become slow in the outage. In `hub-turns-slow`:

| Design | After 70 s |
| --- | --- |
| Three timeouts demote a hub | 3,720 writes not copied. Late answers kept clearing the count. |
| Members leave a hub whose answers stay slow (commit f6b60a4f) | 2,688 not copied. The channel is full for everyone, so they blamed one fast hub after another. |
| The hub times its own batches, and steps down | 1,925 not copied. Its members' move was a new rush, which never ended. |
| That, and a gap between one phone's handshakes that doubles; a slow hub ranks below a demoted one | All copied by 54 s, and then about 40% of the airtime. |

That is a recovery, and a slow one. Half of it passes before the members have left, as the hub's word waits behind its own queues. A slow phone may still be chosen as a holder, which costs 5 to 8 points.

## Each choice by itself

| Choice | With it | Without it |
| --- | --- | --- |
| Batches every 150 ms, in `outage-begins` | 31% of the airtime; p99 2.9 s | 51%; 2.7 s |
| A second hub, for the writes of the ten seconds after the first is destroyed | median 0.25 s; p99 1.6 s; 31% of the airtime overall | 1.2 s; 5.0 s; 29% |

With both hubs destroyed, p99 over 45 s was 6.8 s, and one write was lost for good. A crew for each author, in place of a shared one, was not built.

Over 300 s of an ordinary day on Wi-Fi, with a short history, 0.6.0 used 37.5% of the airtime. This design used 37.1% with no native phones, and 34.2% with all native.
So the cost is below what single runs can show. By arithmetic, tries and timings take under half a point.

## Skipped time

A drill cannot play two days. In a hop, phones copy with the product's code, under two limits: their timers are stepped through no more than the skipped time, and each channel carries
no more than that much airtime. A test with a channel of 1 kbit/s loses most of two phones' writes, as it should. A hop is still kinder than real time, as this page's first lines show.
So twenty seconds of each long outage are real, just before the step that ends its longest quiet spell.

At first real time counted towards the phones' timers in a hop too. A holder checks two hours of writes at once there. On a busy machine its hub took it for gone, authors copied
everything again, and one hop took 185 s. Once that was mended, hops slowed again after 33 hours, about when the first crew should be full. A profile put 84% of the time in authors counting
their copies, eighteen times at each tick. They now count once, and again only if a crew lacks something.

The judge's first test of "`whole` covers carried writes" missed its planted fault. It compared counts, and left out a lost author's earlier writes, so a missing carried write hid among those.
It now counts them while at most two phones are lost. With more, only the final export is held to every carried write.

## Who may call a phone

A cap on connections alone lets one stranger take every place. So only callers that have not proved a key count towards it, and the address with the most loses its oldest.
Past 64 KiB such a caller is not read from, instead of being cut off: a real phone may send its backlog straight after its proof, before the engine's word has reached the socket.
