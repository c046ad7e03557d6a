# N4630. Hubs that are parted as the server is lost do not know it (open)

**Found by** an independent tester (a model), who tried the fix of N4520.

**How it shows.** Two tents each have a hub and two phones in use. The link between them goes with the server, or before it. One side copies a penicillin allergy and a bag's discard. On the other, an order of amoxicillin, its dose and the bag's transfusion pass with no question. If the link goes 3 s or more after the server, all three warn.

**Cause.** A hub misses only those hubs with which it has exchanged posts in this outage.

**What was tried.** As the outage began, a hub noted the devices that its table had heard in the last minute. From 20 s on, it was apart while one of them that is powered, and two that were in use, had not been heard in the outage. The bug's test then passed.

**Why that failed.** The table does not say which phones were with which hub, nor what became of a phone after the server went. Six ordinary outages were run in simulated time, and an order was drawn ten minutes into each:

| As the server was lost | The order warned |
|---|---|
| Nothing else happened | No |
| One hub lost power too | No |
| So did it, and two phones were pocketed at once | No |
| So did it, and two were pocketed after 2 s | No |
| So did it, and two apps were closed at once | Yes |
| So did it, and two phones had gone out of reach 30 s before | Yes |

In the last two, nobody is at work behind another hub, yet another ward's forms warn, and would until that hub, those phones or a server came back. A hub on the server's own power strip is common. A warning that lasts a whole outage teaches staff to press past it, so the change was taken out.

**What is left to try.** A shorter look back would spare the last case, but miss a link that goes before the server. Rows that name the hub which a phone can reach would tell the cases apart, and need a change to their format.

**Test.** `TestNoOrderPassesWhenAnotherHubsPhonesAreCutOffAsTheServerIsLost` is expected to fail.
