# N1190: signed words fill the air in a long outage

**Found by** timing the drill `ridgeback-wifi` against 0.7.0. [R30's fix](R30-hub-withholds-a-dose.md) brought it. **Its cause is fixed,** and some of R30's cost is left.

**How it showed.** With 180 busy phones and no server, the share of airtime rose from 0.57 to 0.93, and colleagues' records took 20 s at p99.

**Cause.** Every 10 s, each app is sent the new word of each phone of its ward. A word lists up to 64 posts, and then has 1,260 bytes.
Nearly all of that repeats the phone's last word. But a ward's 30 words are more than the 32 KiB that a link's compression looks back over, so the lists were sent afresh.

**Fix.** Each link remembers the last word of each phone, and sends only what differs (`post.WordStream`). The reader has the same bytes as before, as often, and checks the same signature.

These are from that drill with 80,000 events of history, one run each, on a loaded machine. The counts are ranges over three or four spells of 4 s, late in the outage.

| | 0.7.0 | With the bug | Fixed |
| --- | --- | --- | --- |
| Share of airtime | 0.65 | 0.91 | 0.72 |
| Copied, at p99 | 0.9 s | 4.7 s | 1.0 s |
| Seen by the whole ward, at p99 | 1.8 s | 21.9 s | 2.5 s |
| Bytes of news, in a hub's batch that has any | 70 to 80 | 1,000 to 3,000 | 570 to 1,550 |
| Hubs' batches | 602 to 688 | 69 to 429 | 638 to 679 |
| Their kB | 426 to 486 | 17 to 1,451 | 483 to 617 |
| Offers of a write | 227 to 273 | 175 to 376 | 239 to 254 |
| Hubs' replies to those | 223 to 329 | 136 to 1,666 | 245 to 343 |
| New subscriptions | 0 | 1 to 8 | 0 |

**Tests.** `TestAWordTakesAirOnlyForWhatIsNewInIt` failed before. A word took 131 bytes there with 30 phones and 335 with 180, and now takes about 90. `post/wordstream_test.go` has round trips and bad input.

**Wrong guesses.** R30's cost was measured in short outages, in which no list fills. So the words were cleared, there and in N945. This time we also suspected the jam logic, the crew's patience and the search for a second hub.

**Options not built.** A wider window costs memory and time on each of a hub's links, and a larger ward overflows it again. Shorter lists or rarer words would let a hub withhold more, or for longer.

**Left.** A word still takes about 100 bytes, of which 64 are its signature. That is 20 to 50 kB a second here. The one run above missed promise 12's 2 s by half a second.

**Cost.** Each end of a link keeps one word for each phone that it was told of, up to 512: about 40 kB for a ward.

**Since then,** words have been deleted. [A phone signs a row](../who-has-been-heard.md) only when it is taken out or put away.
