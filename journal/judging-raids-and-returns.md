# Judging raids and a returning server before either is built

## The problem

Promises 13 and 14 are new. Release 0.8.0 breaks both, and every judge passed it: the simulator and the independent check demanded only that a write outlive any two phones,
and timed screens only while there was no server. The drill's part is in its own entry.

## A raid in the simulator

| Option | |
| --- | --- |
| Destroy the phones, rebuild, and count | One story tries one raid. A write that is on 20 phones where it should be on 24 is missed by a random third 3 times in 10,000, so a soak would hardly ever show it. |
| Demand 24 copies | That is the design and not the promise. A site of 12 phones could not pass, and shares would not count. |
| **Read every disk, and work out each raid** | One story tries every ward and shift. For a random third, the odds of a miss follow exactly from how many phones have the write. Shares count if the poorest third could decode it. |

The bound is (2/3)^24, which 24 copies meet at every size of site from 24 to 5,000 phones. At 39 phones in six wards, with three hubs and no server:

| Spared | 0.8.0 |
| --- | --- |
| One ward | Lost |
| The next shift | Lost |
| A random third | Lost at odds of 0.28: 3 phones of 36 have the write |
| Any of those, with a server | Kept, since each sync brings the tail to every phone |

**The first version passed 0.8.0.** It judged writes made *before* the step, and in the simulator no time passes between two lines, so it judged none. Only the rule that a judge must be seen to fail showed that.

**A wrong guess:** that phones limited to their own charts would lose writes under a server, as one real site did. The story keeps them after 20 s and after 3 minutes, so it stays as a control. That site's loss is still unexplained.

## A raid in the independent check

It sees no disks, so it does rebuild: copies of the spared phones meet a blank server, nine times for each act. Its site of seven phones could not fail, since five holders are nearly everyone. The new one has 24 in six wards.
On 0.8.0, 17,041 of 53,262 demands failed, and no other claim did.

## A returning server

In the simulator, staff write on one chart every 250 ms. Through a hub that passes. On 0.8.0 a colleague's write is not on a screen 3.25 s after a replacement has stamped it, and one that waits for a slow disk is not copied after 2.25 s.

The independent check times three real apps from a blank server's start. **It passes 0.8.0**, at 1.8 s: its site is tiny and syncs every 2 s, so the rebuild is over before anyone waits. It catches planted delays, but needs a long history and the real sync period to show the real fault.
Its first run also failed falsely, because an app never says that a write is copied. Apps' writes are now timed only on screens.

Neither judges the first list of charts yet, since no server gives one early.
