# The rebuild's CPU time

With 2,000 phones and 12 million events, 0.6.0 settled in 62 to 93 s on 4 cores, and its one loop took 37 CPU-seconds. The air allows 15 s. [Later work](ten-times-judged.md) found why the outboxes waited.

Every figure here is one run on a machine with a load of 45 to 200 on 32 cores, so CPU seconds mean more than wall times. The runs of `ten-times` had their disks in memory, and `phones.native` at `none`:
with copying between phones, the drill took up to 50 s to play each minute of the outage. They were stopped before the judging, and their phones' old records were left unencrypted.

## Where it goes

`ten-times`, after large requests, until the server had everything. It took 260 CPU-seconds.

| Work | CPU-s | Must it come before the site is settled? |
| --- | --- | --- |
| Decoding and filing old pages' ordinary bodies | 67 | No |
| The loop | 39 | Some. Fetching and surveys were 8, replication 12, and a chart's weight 5. |
| Decoding and filing indexes and essentials | 32 | Yes |
| The drill's reads of charts in use | 28 | 21 of that was a cache that was too small. |
| Collecting garbage | 27 | Much of it from the same cache |
| Sealing the backlog's 44 pages | 25 | While its copies are pages |
| Sealing receipts and indexes; unpacking outboxes | 9; 8 | Yes |
| Solving for symbols | 6 | Yes |

Without the old bodies and the cache, about 125 CPU-seconds are left. That is the roofline: 31 s on 4 cores, and 16 s on 8. On `no-limit` the same split was 6.6 of 19.2 CPU-seconds for the old bodies, which leaves 6.3 s on 2 cores.

## Large requests

A phone there has 6 symbols of each page's ordinary bodies, or about 7 kB, so a rebuild needed some 48,000 requests. A request now takes one phone's symbols of the next pages in the queue, up to 64 pages or about 100 kB.
The limit is in symbols, and not in pages, because no page of a request can be decoded until some forty other phones have sent theirs. A phone with thick shares is still asked for one page's bodies at a time.
A phone with a slow disk may leave the last pages out, and says how many, so that it is not taken to lack them.

This change alone, on `ridgeback-wifi` with budgets of 1.5 MB, no native phones and an outage of a minute:

| | Settled, s | Idle air, s | The loop's CPU-s |
| --- | --- | --- | --- |
| Without it | 28.0 | 7.5 | 4.9 |
| With it, twice | 30.7; 22.4 | 9.9; 2.6 | 3.8; 3.3 |

The load fell from about 130 to 45 over those runs, in the order with, without, with. So only the loop's gain is sure. A mission of 1,000 enrolments was not timed.

## A survey that never ended

The first run had a ninth of the history after 170 s. I guessed that phones' shares were not being counted, which was wrong. Four pages at the end of the dead term had thousands of holes each, and a survey compared
each hole with each phone's shares. It then took longer than the pause between surveys, and the loop did little else: 41 of 50 samples of its stack were in one.
Testing the page's bounds first brought all the surveys of a rebuild to 2.7 CPU-seconds, and the same site had everything in 85 s.

A survey still visits every phone and page, a few times a second at most. Keeping its sums up to date from each report would save those 2.7 s, and was not built. The end of a request no longer tests every want.

## Decoding old bodies last

A seal covers the compressed bytes, so a page is proved when it arrives. `ledger/deferred.go` leaves its ordinary bodies to spare cores, and calls them held once nothing else is to be fetched.
On `no-limit`, the CPU time until the server had everything fell from 19.2 s to 13.3, of which old bodies were 0.75 where they had been 6.6.

| Option | Why not |
| --- | --- |
| Call a page held as soon as it arrives | A read of a chart in use would then wait for days of old notes, which it does not need. |
| Let the site be `whole` meanwhile | The checkpoint hashes decoded entries. So the site says `rebuilding` until the last page is decoded, and the drill gives that time as `proved_s`. A chart that lacks nothing is served all the same. |
| Put off the indexes too | Stamping needs every id, and a chart needs to know its pages. |

The price is that the first read of an old chart decodes its pages, at about 80 ms each, with help from the other cores. A page that arrives whole while decoding is behind is also filed in two steps, which adds about a fifth to its cost.
So pages are still hashed twice: the hash of the first step is 3 of the 260 CPU-seconds, and a site with gaps shows it.

I made three mistakes.

- Stored summaries ignored a page until it was decoded, so a chart could change with no change of version. The simulator found that.
- At first nothing was put off on `ten-times`. A chart that waited for old essentials hurried all of those pages. Hurrying only the parts that are wanted took old bodies from 67 to 11 CPU-seconds.
- I thought that the charts in use would all be read before the pages were held. They wait for the last outbox too, so their reads then decoded hundreds of pages, and ended at 102 s where the server had everything at 59. A chart in use is now read without those bodies. A test shows that, and it was not timed at this size.

## Two faults that only this size showed

- **Tables of contents.** The cache had room for three weeks of a small site's. Here one stay's did not fit, so every read decoded them all again: 26 CPU-seconds and 80 GB of garbage. Its room now follows the number of authors in a page.
- **Waiting receipts** each kept a decoded page in memory. There were about 900, and the server reached 7 GB. A reader now looks its page up when it runs.

## What bounds it now

The last run, before the third of those fixes, missed every target. It had a trial limit on jobs for half of the time.

| `ten-times`, 4 cores | Before old bodies were put off | After | Target |
| --- | --- | --- | --- |
| The server has everything, s | 85 | 59 | |
| Settled, s | about 93 | about 70 | 30 |
| All decoded, and `whole`, s | 86 | 102 | |
| CPU-seconds until it has everything; of those, the loop's | 260; 39 | 168; 30 | |
| Peak memory, MiB | not read | 1,308 | 2,048 |

The server got 2.8 of its 4 cores. Outboxes took until 55 s. They come in waves: none is asked for while over 4,096 entries have their index on too few phones, which was so at most ticks.
A wave takes several turns of the loop, and ticks were 30 to 150 ms apart, since the loop shares the cores with up to twenty jobs. I tried two things, each switched on and off every 8 s within a run:

| Trial | Result |
| --- | --- |
| Allow 24,000 such entries | About 9,000 writes a second either way |
| Run only four jobs at once | No clear change in the ticks or the writes |

Neither was kept. The next steps would be to name the backlog with no round trip for each wave, to seal its pages (28 CPU-seconds) after it is safe, and to give the loop a higher priority than the jobs.

`no-limit`, on 2 cores and a real disk, shows what putting off costs:

| | Load | Settled, s | Charts in use, s | All decoded, s | Slowest first read, s |
| --- | --- | --- | --- | --- | --- |
| Before any of this | 200 | 13.7 | 9.3 | 13.7 | |
| After | 45 | 4.4 | 15.8 | 9.0 | 3.2 |
| And with syncs held back until all is decoded | 45 | 6.3 | 11.9 | 12.4 | 2.6 |

Other changes to the backlog came between the first two rows, and the last had four cores for the whole drill. The drill's sample of charts is now read after the site has settled, beside the decoding, and is no sooner than it was.
Pausing that decoding while such a read is under way should mend it, and was not tried.

## Not built

Solving for symbols takes 8 ms a page. The pages of one request share a matrix, so inverting it once might save 3 CPU-seconds. Checking and storing a decoded page is still on the loop, at 1.5 CPU-seconds, and so is assembling answers.

## The drill

Preparing `ten-times` takes about 100 µs of CPU for each write, spread over sealing, the generator, receipts and the phones' stores, with no part over a third. So it was made to happen once, and was not made quicker: 18 minutes here, and 31 GB.
A run used to copy all that, and then generate the 12 million lines again to reach the live ones, at 19 µs each. It now links the phones' finished files, and reads the live lines from a file. The site is ready in 25 to 33 s, and a run adds a few GB.
The last sync period and the outage still take five minutes. Keeping the site as it is when the new server starts would end that, but the drill's own state would have to be stored too.
