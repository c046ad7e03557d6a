# L4: in a jam, a hub went on sending posts while first copies waited

**Found by** a review, whose collapse of minutes had been [fixed before](../senders-go-by-the-channel.md). The drill `jam` showed what was left.

**How it showed.** While the channel was at 2 Mbit/s, hardly any write of 180 busy phones was copied until the jam was over: 8.7 s at p99.

**Cause.** Copies alone need nearly all of such a channel. A hub always sent 16 kB of posts a second, which with their answers is a quarter of it.

**Fix.** A hub that passes on 20 writes a second, and whose copies and batches are both late, sends an eighth of that.

**Test.** `TestInAJamABusyHubLeavesTheAirToFirstCopies` had 107 kB queued on the air before, and now has under 16.

**Cost.** Colleagues' care all but stops for as long as the jam does.

**Left.** In simulated time, copies take 7.8 s at p99 in a jam's first half, against 9.6. [What else was tried](../a-wards-care-first.md#a-jam). The hub has each write well before it counts as copied, and no drill lost one.
