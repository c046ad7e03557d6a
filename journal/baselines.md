# What the alternatives cost

A rebuild time needs something beside it. The figures and the method are in [bench/README.md](../bench/README.md); this
page is what was tried, and what it taught.

## The target of 20 times CouchDB is missed

The target came from a run in which 180 phones all pushed to CouchDB, which took 903 s and 13.4 GB with no limit on
bandwidth. Against that use the margin is there: at a twentieth of Ridgeback, 102 times in time and 63 in bytes. But the
target is against CouchDB's best setting, which is one full phone with compression both ways. That takes 121 s and
182 MB at full size, against Lifeboat's 20.6 s and 40.7 MB at `b8cca43`.

No tuning of ours can close that. Twenty times fewer bytes would be 9 MB, which is 7 bytes an event, where `xz -6` needs
37. Twenty times as fast would be 6 s, in which the channel carries 15 MB.

## Tuning CouchDB

One run each, from the fullest phone, with 65,403 events. Unless a row says otherwise: 2 shards, batches of 2,000, 4 in
flight, gzip both ways.

| Setting | Seconds | MB |
| --- | --- | --- |
| As above | 7.7 | 9.7 |
| No gzip | 13.4 | 27.5 |
| 1 shard | 15.6 | 9.7 |
| 4 shards (kept) | 6.8 | 9.7 |
| 8 shards | 8.0 | 9.7 |
| Batches of 500 | 7.9 | 9.9 |
| Batches of 5,000 | 10.1 | 9.7 |
| 2 in flight | 10.5 | 9.7 |
| 8 in flight | 8.5 | 9.7 |
| 4 shards, batches of 1,000 | 7.3 | 9.8 |

The kept setting later gave anything up to 10.3 s as the machine's load changed, so only gzip and having more than one
shard are real effects. With every phone pushing, batches of 500 were worse than 2,000 (303 s against 249 and 275).

Compression is the setting that matters. It cuts the bytes to a third, and moves the limit from the radio (246 s of
airtime in a 252 s run) to CouchDB itself (83 s in 121). Leaving it off would have made the margin 12 times, and unfair.
What remains is 139 bytes an event. Each revision hash is 16 bytes that cannot be compressed, and crosses three times:
offered, asked for, and sent. Lifeboat's positions are dense, so it asks for ranges and sends no hash for each event.

## One compressed copy is the baseline to beat

It takes 24.3 s: 20 s of bytes, and the rest for slow phones' outboxes and contention. Lifeboat is 15% faster at full
size, while it also verifies, indexes and takes live writes. At a twentieth Lifeboat loses, 2.4 s to 1.8 s, with fewer
bytes; its time includes starting a server and opening a term, which the baseline's does not.

The copy needs a phone that holds everything and is awake, and five minutes of a server core to make. Where no phone
has everything, it recovers only part. That case was not measured.

## Pushing everything

Phones hold about 50 copies of the history between them, and 2.4 GB takes 975 s at 20 Mbit/s. The run takes 3,222 s,
because the 20 slow phones hold the channel ten times as long for each byte, and 180 waiting stations cut its rate by 42%.
Both are reasons for the server to ask a few fast phones at a time.

## A false start

`request_timeout = infinity` in CouchDB's `[fabric]` section made setting a database's security fail with
`timeout_value`. It is set to an hour.
