# Proving that a rebuild is the same history

In 0.4.0 the site's fingerprint changed with every write, and a faultless rebuild changed it too, by second stamps and outboxes. So after a fire
there was nothing to compare. And when a whole page was absent, nothing said whose its entries were: a patient with 84 of 475 records showed `missing: 0`.

All times here are from a shared machine of 32 cores.

## What a checkpoint covers

A position never changes its entry, so a hash over a fixed set of positions is true for ever. The set is each term's safe prefix.

| Option for the hash | Verdict |
| --- | --- |
| Over the pages' seals | A page that is sealed again has other bytes. |
| Over the history in order | A late first stamp moves an event, and a second stamp changes no history. |
| **The chain of each page's hash of its covered entries** | The ledger has those for whole pages already. Only a page that the set cuts through is read: 6 ms in all at six weeks. |

A server signs nothing while it has gaps. A phone keeps one checkpoint for each key, so a server restored from a backup would otherwise replace the
phones' evidence with a lesser statement. For the same reason it gives none to a phone whose own it has yet to fetch.

Checkpoints are ordered by term and serial number, never by time. One for each sync would be freshest, but each would have one voucher. So once a phone has taken one,
it stands for a tenth of a sync period, or until a page ends.

## Why no hash of the heads

The design put every entity's chain head under one hash in the checkpoint. We left that out.

- It proves nothing more. The fingerprint covers every entry, and so fixes every head.
- It cannot name a chart. One hash says that something differs, as the fingerprint does. Naming needs the table, 152,836 rows at six weeks.
- It is dear. Working the heads out took 30 s at six weeks, against 6 ms, and a server would need that after every start before it could sign.

So the table is in the archive, signed by the server that exports it. That names the chart when a file is edited, whichever checkpoint it is checked against. If a stolen server signs a forged
archive, the checkpoint still refuses it and no chart is named. A hash of the heads would not have named one either.

## Getting it back

180 phones each sending a checkpoint and its contacts would be 290 KB in the first second of a rebuild. A report has only its name, 11 to 14 bytes, and the server fetches the newest of each key once.

The site says `rebuilding` until the verdict is in. We first did that only with a term open, and the simulator found a deposed server that said `caught-up` with its checkpoint unchecked.

## Counts by chart

The volumes could have had a count beside each tag. But a tag is not a name, so a chart that is wholly absent could not be listed, and every rebuild fetches the volumes before it serves a chart.
The counts are therefore a part of their own, with names, and are fetched only when the phones have no more history to give. A rebuild that finds every page takes none.

| At six weeks: 16.8 million entries, 152,836 entities | |
| --- | --- |
| Rows, in 67 parts | 190,244 |
| Their size | 1.13 MB. With the volumes and a snapshot that is 2.2 MB, of a room of 6.4. |
| Making them all, once after each start | 0.33 s |
| One page's part | 3.6 KB, beside a page of 410 KB |

They are made in the job that signs the checkpoint, and sent ahead of it, so a phone does not have one without the other unless it has no room.

With 3 of 180 phones at three days (seed 5100), 1,081,344 entries were in absent pages. The list named about 10,600 charts, and the judge found every count true.

The price is that every phone now has every wristband. Promise 10 says so.

## What it costs

`ridgeback-wifi`, in turn, each build on a site of its own making. "Before" is the parent of `699927d`. "After" has checkpoints and counts, and some of the server's cutting into parts, which changed no behaviour.

| Seed | Load after each run | Settled before, s | After, s | On the air before, MB | After, MB |
| --- | --- | --- | --- | --- | --- |
| 5104 | 27; 24 | 25.16 | 25.52 | 36.75 | 37.43 |
| 5104 | 20; 17 | 24.77 | 25.03 | 36.61 | 36.36 |
| 5104 | 11; 7 | 25.10 | 24.94 | 36.76 | 36.56 |
| 5104 | 258; 74 | 30.68 | 25.23 | 37.53 | 36.46 |
| 5101 | 40; 100 | 25.20 | 24.98 | 36.40 | 36.41 |
| 5102 | 80; 153 | 25.01 | 27.95 | 36.51 | 36.66 |
| 5103 | 84; 169 | 40.89 | 26.20 | 38.79 | 37.06 |

The three quiet pairs differ by 0.6% in the mean, which is within their spread. The checkpoint matched in all seven. We did not time a rebuild of six weeks.

On an ordinary day (`ordinary-day`, seed 5105, one run each) the channel was 21.0% busy before and 21.6% after. A checkpoint with 180 phones' contacts is 1.6 KB, and three days' counts are 107 KB.

## What went wrong

- With a checkpoint in it, the last message of a sync is long enough to cross in chunks. The simulator's check of promise 8 looked only for the short form, missed such syncs, and reported a false k
  in a tenth of one story's seeds. We first suspected the room that checkpoints take on a full phone.
- Asking "may I sign?" in every batch also ended the roll call earlier than a test expected, since that question has side effects. An empty site no longer asks.
