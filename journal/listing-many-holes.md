# Listing millions of holes

With too few phones, a server decodes every index and all essentials, and lacks the other bodies. In a drill of six weeks that was
15 million holes; the server used 2.7 GB, and `lifeboat missing` gave no answer in three minutes. Every form of the list, even the
console's ten charts, first built all the holes and then cut them down.

## Measured

A ledger on disk with the indexes and essentials of fourteen copies of a three-day history: 15.4 million holes, 56,876 charts, and 180 absent
phones of which ten had reported everything. One run each, in one process with no network, on a machine shared at a load of about 45 on 32 cores.
Peak heap includes 2.1 GB that was there before, and the collector's slack on that.

| Listing | Seconds, with its JSON | Peak heap | JSON |
| --- | --- | --- | --- |
| Every hole, as before | 39 | 12.0 GB | 2,086 MB |
| Every chart, and its last ten | 11 to 12 | 3.1 GB | 80 MB |
| The same with `in_care` | 15 to 17 | 3.4 GB | 80 MB |
| One part of 2,000,000 | 13 | 3.6 GB | 270 MB |

At three days (1.1 million holes) the full list took 3.3 s before and 3.2 s after, with `in_care`, and 0.7 GB both times. Ten of each chart took 1.0 s and 88 MB.

The memory was the listing's. Of the 2.1 GB, a profile gave 1.4 GB to the benchmark's own source pages and 0.6 GB to decoding workspaces, which a running server
frees after half a second. That leaves under 0.2 GB for the ledger. The leads, which looked like phones × charts × holes, were not the main cost: the old
list with its leads took 16 s, and its JSON 23 s. The drill itself was not run again.

## Chosen

One pass counts every hole and keeps only those that will be printed. Each chart carries the set of absent phones that have all its holes so far, so
the leads need no list. Over 2,000,000 holes, the answer has the last ten of each chart and a position from which to ask for the rest.

- Streaming every hole was not built. The answer would still be 2 GB, and holes lie by page while the answer is by chart.
- Time still grows with the holes, at about 0.65 µs each, nearly half of it reading the sheets. Counts kept by the ledger would end that, but would add work to every rebuild.
  So the console, which waits 15 s at most, does not ask above 2,000,000.
- The drill and the simulator still take every hole from one snapshot, since they check each.
