# Where the access log lives, and how small it is

**The problem.** Nothing recorded a read. A log on the server would burn with it, and most reading happens on phones, some of it with no server. It could add at most 5% to the history.

| Option | Why it was or was not chosen |
| --- | --- |
| Events in the history | Copies and rebuilds would come free, and hubs would carry them. But every count, position, gap, feed and fingerprint would change with a read, or need a filter. At about 20 bytes an event, it would add a third. |
| Records on the roster | Every phone would hold all of it, readable, and send it in the first handshake of a rebuild. |
| **Encrypted segments of their own, on six phones each** | Chosen. It is fetched only once the rebuild is over, and no count knows of it. It needs six messages, and hubs do not carry it. |

There is no release: a message that deletes part of an audit log would be a way to destroy one. Phones give it at most 4% of their budgets instead.

At first a phone could send more only once its last entries were safe. With two of three phones connected, the server would have heard of no later reading at all. Asking for entries
and calling them safe are now separate messages.

## Size

The guess was one entry for twenty records, and 1.6%. The drill's workload has each phone write on any patient of a large ward, and the benchmark adds one more look for each write.
That gave eight to twelve times as many entries. Real carers probably keep to fewer patients, but we have no trace of any.

| Step, each added to the last | Bytes an entry | 400,000 records a day | 150,000 | 2,000 |
| --- | --- | --- | --- | --- |
| One entry in 4 hours, to the second; blocks of 4,096, by person and time | 2.9 to 4.2 | 8.1% | 12.5% | 9.1% |
| One in 12 hours (the new counts of entries, at the old size of each) | the same | 6.2% | 9.1% | 4.9% |
| To the minute; blocks of 16,384, by person and chart; small segments joined | 2.4 to 2.8 | 3.6% | 5.4% | 4.6% |
| Each column deflated by itself | 2.3 to 2.6 | not run | 5.1% | 4.4% |
| Hours and minutes in separate columns | 2.2 to 2.3 | 3.3% | 4.9% | 3.9% |

Leaving out an opening that the same person's write proves would save more. It was not built: the phone would have to hold each entry back to see whether a write follows.

These compare one copy with one copy. The log has six plain copies and the history at least two coded ones, so on nearly full phones the log's share would be larger, but for the 4% limit.

## Pocketed phones

The server at first served the log only every 2 s, and a pocketed phone connects for about a quarter of a second. With six such phones, an entry stayed unsafe for up to twelve sync periods.
Now a phone's arrival, or any of its messages about the log, starts a round at once, and its own round waits until it has handed over its entries.

## Retirements

Counting copies only once a minute saved the loop work, and lost data: six phones retired together and erased a block before the server noticed. A retirement now waits for the log, and any
change to the roster has the copies counted again.

## Its size beside the history

An entry takes about 2.3 bytes. These are one copy of the log against one of the history, from `go test ./internal/harness/drill/workload -run '^$' -bench AccessLogSize`.
The readings are modelled: each carer opens the chart for every write, and looks at one more.

| Site | Entries for each record | Log, as a share of the history |
| --- | --- | --- |
| 180 phones, 400,000 records a day | 0.31 | 3.3% |
| 180 phones, 150,000 records a day | 0.45 | 4.9% |
| 12 phones, 2,000 records a day | 0.34 | 3.9% |

A site that reads much more than that has a larger log. A phone gives it at most 4% of its budget, and no more once it is nearly full. Once the phones have no room, new entries stay on the server and its spares, and count as `unsafe`.
