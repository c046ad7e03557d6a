# Power cuts and 2,000 phones, on separate machines

## The questions

Both were written down before any machine was borrowed.

**A. Does a copied or safe write outlive power cuts that drop unsynced bytes on its holders and the server?** No real power cut has been tried since 0.3.0.
Disks are now encrypted, a server gets its key back from a phone, and summaries are stored. On one machine, loop devices share a kernel, a sync takes no time, and hubs are reached over loopback.
Seven small machines are enough: two servers, four wards, and an outside system.

**B. Do 2,000 phones on real sockets, and not short of CPU, find hubs, copy with no server, and rebuild as fast as in the drill?** In the drill they share one process and its cores with each other,
and most of the outage is skipped. [That left open](ten-times-judged.md#what-native-phones-added) whether their scattered copies came from a lack of CPU.
A hundred phones on each of 20 machines should be enough, which each machine's lag will show. The two servers get a machine each. The half-hour plan runs beside the two short ones, on a second such set.
