# R19 and C2: a hub held records back because its links were slow

**Found by** the simulator (N594), which was then changed to end the delay first. A review listed that. **Fixed for hubs of under 24 phones.**

**Cause.** A hub took two answers of over 0.6 s for a full channel, and held every post back for the sake of copies. Links that only delay look the same, and so few phones do not fill a channel.

**Fix.** Only a hub with 24 members holds posts back.

**Test.** `views_settle` times the live view with the roaming delay on again. Where the links and disks alone can take over 2 s, it allows just their time: two hops of up to 1.2 s cannot take 2 s.
`live-seen-after-phones-roam` fails on 25 seeds of 30 without the fix, and on none with it. With the drawn delay of 0.5 s, where the limit is exactly 2 s, it is 8 and none.

**Not tried.** Letting doses pass at a busy hub would add to R8's jam. The 37 s at 2,000 phones, pocketed phones and full hubs were not worked on.

**Cost.** On a very narrow channel, a small site's posts no longer give way to its copies. They still keep to their rate.
