# N4152. A handover read its whole outbox at once, a chain of merges was slow, and a line had no room for escaped names

**Found by** an independent tester (a model), as leads.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `phone handover` took 1.7 GiB for 600,000 unsent writes | It read them all before it wrote any | It reads one record's worth at a time. With 300,000 it took 443 MiB, against 654; the running phone takes 296. | `TestALongOutboxIsReadOneRecordAtATime` |
| A chain of 6,000 merges took 6 CPU-s to read, until its page closed | Each lookup hashed the names of every entry of the open page that is on several charts | Each such entry has a bit for each chart, so a lookup passes over 97% of merges | `TestASearchOfTheOpenPagePassesOverMostMergesOfOtherCharts` |
| The largest body was refused if its 32 names were long and written with `\u` escapes | A line had 64 KiB for names, which can take 100 | It has 128 | `TestALineHasRoomForTheLargestBodyAndTheLongestEscapedNames` |

**Cost.** Eight bytes for each entry of the open page.
