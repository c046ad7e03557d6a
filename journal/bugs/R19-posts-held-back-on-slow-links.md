# R19 and C2: a hub held records back because its links were slow

**Found by** the simulator (N594), which was then changed to end the delay first. A review listed that. **Fixed for slow links. Open for very large sites.**

**Cause.** A hub took two answers of over 0.6 s for a full channel, and held every post back for the sake of copies. Links that only delay look the same, and so few phones do not fill a channel.

**Fix.** Only a hub with 24 members holds posts back, and it still sends records of care at 25 kB a second, which is about 3% of a 20 Mbit/s channel. If they need more, it stops that for a minute.

**Test.** `views_settle` times the live view with the roaming delay on again. Where the links and disks alone can take over 2 s, it allows just their time: two hops of up to 1.2 s cannot take 2 s.
`live-seen-after-phones-roam` fails on 25 seeds of 30 without the fix, and on none with it. With the drawn delay of 0.5 s, where the limit is exactly 2 s, it is 8 and none.

`live-seen-at-a-busy-hub-on-slow-links` has 30 phones. It fails on 12 seeds of 12 without the second part, and on none with it. With a delay of 0.5 s it is 11 and 1: links and disks can then take the whole 2 s, and a batch waits up to 0.3 s more.

**Open, and not tried.** The 37 s at 2,000 phones is a full channel. A full hub's refusal costs a handshake, and the gap after each handshake is what keeps a large site's dials from filling the air. Shortening it needs a drill of over 512 phones. Pocketed phones were not worked on.
`TestAHubOfAVeryLargeSiteShowsRecordsInTime` is expected to fail. It has one group of 390 phones on one channel, and copies fall behind there too.

**Cost.** On a very narrow channel, a small site's posts no longer give way to its copies. They still keep to their rate.

**Since then,** [a large site is divided into cells of 200](../senders-go-by-the-channel.md), and its waits go by the cell. In that test, now `TestAVeryLargeSiteShowsRecordsInTime`, copies keep up, and colleagues' records are still late.
