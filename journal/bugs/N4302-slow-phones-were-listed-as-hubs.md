# N4302: a server listed slow phones as hubs, and the channel then stayed full for good

**Found by** the drill `outage-500`, and again in simulated time with the same phones, apps and radio. It is a cause of L32. It may also be the unexplained cold start in [sparing the air](../sparing-the-air.md#wrong-guesses), which was not seen again in two runs.

**How it showed.** In the drill, over 1,000 writes were uncopied from 20 to 34 s into the outage, and copies took 38 s at p99. In simulated time half of all writes took 10 s, and nothing had recovered after 50 s. A phone at 2 Mbit/s was the hub of 100 others there.

**Cause.** There were three.

- A server times its likely hubs with 24 kB, and compared times that were taken far apart. While 500 phones connected, a fast phone took from 0.3 to 2.4 s, against 0.01 s on an idle channel. So fast phones were called slow, and their members left them. The same could happen at any site's peak, as each hub is timed again every ten minutes.
- Phones that had never been timed took their places on the list. A slow one takes 6 to 12 s to answer under that load, and passed for fast until then.
- The list waited only for its first phone's timing. But at over 250 phones each cell dials its own best.

**Fix.** A phone that seems slow is timed again, and the quickest straight after it. Only that pair decides. A list leaves out a phone whose timing is unanswered or in doubt, and at a divided site any that has not been timed (`outage/hubs/timing.go`).

**Test.** `TestALargeSitesHubsAreFastHoweverTheLoadChangesWhileTheyAreTimed` failed before. [The figures](../a-wards-care-first.md#500-phones) are of whole sites.

**Cost.** A divided site's first list comes once all its phones are timed: about 9 s on an idle channel. Until then phones use the last server's list. A slow phone costs one more timing, and a fast one on a busy channel one fewer.

**Left.** [N4303](N4303-a-cells-slow-hub-stays.md): a hub of a divided site whose radio turns slow after it was timed does not step down.
