# The figures of 0.9.0, and the first raids at full size

[The manual](../docs/performance.md) has the method and this release's runs. This has what they were compared with, and what went wrong. Times are in seconds.

## The problem

Only one raid had been played to its end, with 20,000 events. Ridgeback with apps had no figure from an idle machine.

## Before and after the last work on a rebuild

`ecac00ee` and `70eb6d5b` took turns, three times each, on seed 60913. Runs were stopped at 250 and 240 s. The machine's cores waited for their host's for 39 to 120 s in all in each turn. A question mark had not been reported.

| Scenario | Measure | Before | After |
| --- | --- | --- | --- |
| `ridgeback-wifi`, 45 s of outage | Every screen is first right | 103, 72, 92 | 30, 30, 34 |
| | All the history is back | 27% at 110, 79% at 122, 127 | 72, 67, 80 |
| `fast-wifi`, the same | Every screen is first right | 40, 44, 36 | 22, 18, 45 |
| | All the history is back | 21, 20, 19 | **28, 24, 32** |
| | Seen, p99 | ?, 6.5, 5.7 | 5.3, 4.8, 6.0 |
| | Copied or safe, p99 | ?, 4.9, 4.8 | 4.0, 3.5, 3.9 |
| `jam` | Copied, p99 | 8.0, 9.6, 8.0 | 7.3, 7.6, 7.8 |
| | Seen, p99 | 68, 31, 39 | 24, 26, 21 |
| | Copies recover | Never, never, 20 | Never, 69, 62 |
| | Settled | 16, 17, 18 | 16, 18, 16 |
| | Seen with a server, before the fault, p99 | 2.3, 1.8, 1.8 | **3.0, 2.9, 3.1** |
| `narrow-channel` | Copied, p99 | 2.8, 2.5, 2.4 | 2.8, 2.6, 3.3 |
| | Seen, p99 | 132, 120, 126 | 147, 120, 143 |
| | Lost for good | 1, 2, 0 | 1, 2, 1 |
| | Settled | 61, 47, 48 | **65, 66, 64** |
| | The board | 21, 21, 22 | **46, 45, 51** |
| | Seen in the rebuild, p99 | 53, 40, 46 | **70, 71, 69** |

So the work gains much on the channel that it was tuned to, and costs time on a faster and a narrower one. Those costs were not traced.
In two runs the server was `whole`, and still refused its board 98 s after its start. That was not traced either.

One earlier run of Ridgeback, on an idle machine with 60 s of outage, settled in 34 s with 0.8.0's design, and in 150 with the relay as first built. That build of 0.8.0's design was not kept, so it cannot be repeated. This release is still about twice as slow to settle as that.

## The raids' phones

Every raid also takes the hubs, `0-5`. Ward *n* is phones `(6+n)-239/6`. The scattered 84 are those from 6 on whose (31n² + 17n) mod 241 is a multiple of three.

| Scenario | Seed | The survivors, in the manual's order | With no verdict |
| --- | --- | --- | --- |
| `raid-in-the-dark` | 1 | Wards 4 and 5; 0 and 1; scattered | |
| | 9102 | Wards 2 and 3; `162-239`; ward 3 | |
| `raid-by-ward` | 1 | Wards 0 and 1; `162-239` | Wards 4 and 5 |
| | 9102 | Scattered; ward 3 | Wards 2 and 3 |
| `raid` | 1 | | Wards 4 and 5; 0 and 1; scattered |

0.8.0 took turns with `raid-in-the-dark`, under its own drill. On each seed's first choice it lost 14,203 and 14,111 writes, and settled in 8 s. Its other runs were stopped before their verdicts.
The new build settled in 9 to 26 s. With `162-239` left, no phone can listen, and a record took 146 s to be seen at p99. Another run had 64 s. Screens were not watched, so both may include skipped time.

## What the full size showed

| Fault | How it showed | Change |
| --- | --- | --- |
| The drill timed `raid` on no phones | It was settled after 3 s, with 6,000 of 470,000 entries. The server started just before the router came back, so no phone was awake. | A fault that ends as a server starts ends first. Earlier times of settling for `raid` and `raid-by-ward` mean nothing. |
| The set of bare pictures was worked out for each question | Two thirds of the loop in a profile, and much of the collector's work. The rebuild stood still for four minutes on a busy machine. | The ledger keeps the set. The next run there had all the text in about two minutes, with some time skipped. It was not timed by itself on an idle machine. |
| The judge failed any run that lost a picture | Three runs of `raid-by-ward` had two false claims each. The first was that the status counted none missing. On a small site, the second was that the checkpoint matched. | Both claims were true, by promise 15. The judge now counts pictures apart. It cannot tell a picture's missing body from its missing record under a checkpoint, as the simulator can. Those three runs were not judged again. |

**One ward is not enough for pictures.** They are coded for any fifth of the phones, and a ward of six is a sixth. All the text came back, and 391 of 395 pictures did not. Shares of seven and a half times the size would cover it, by arithmetic.

**[N2100](bugs/N2100-text-waits-behind-pictures.md) is still open.** In all three runs of `raid`, the count of missing records stood still for 80 to 110 s while symbols crossed, and the air was about a third full. In the two long runs of `raid-by-ward` the server used a whole core throughout.

One run of `raid` at full size reached a verdict, on an overloaded machine and after a pause of 20 minutes. None of its 904 pictures was lost for good. But it **failed**: the drill stopped waiting while 55 were still to come, called 52 lost, and found three in the export that had just been listed as missing.
The pause is the likely cause. That was not shown.

## Wrong guesses

- That writing a page again for each picture was what held pictures back. The one profile showed the loop instead. What holds them back now is not known.
- That ten minutes would do for `raid-in-pockets`, and four for Ridgeback with its verdict.
