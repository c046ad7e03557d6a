# Making lost copies again

## The problem

A write got three copies once. After that only custody looked after it, and custody knew only closed pages that fit
60% of one phone's room. We replaced twelve 800 kB phones one at a time, with the server running and 20 kB photos in the
history, and then lost the server and two phones:

| | 0.3.0 | Now |
| --- | --- | --- |
| 58 photos in the page being filled | 31 came back | 58 |
| 32 photos in one closed page | 0 | 32 |

With real processes, twelve 16 MB phones and 58 writes of 300 kB, each write-off left 36 to 46 entries thin, and they had their copies
again within 2 s. All 58 then outlived the server and two phones.

## Why the simulator had not found it

Its rule was that a write falls below three copies "only by as many as faults have destroyed". A lost phone was an
excuse for ever, so nothing demanded repair. It also kept two of the first phones alive in every story, and its bodies were at most
5 kB. It now replaces the whole staff, writes photos, and after the faults demands three copies of all that the server holds.

Our first form of that demand caught nothing: with repair turned off, 0 of 500 schedules failed. The simulator lifts all budgets as it heals, so every
phone then has everything in its cache, and a disk cannot tell a cache from a duty. It now also requires the server's own
census, which counts duty alone, to come to zero, and 5 of 1,500 fail.

It also holds the status to its word while the staff is replaced. That found a fault in our first census: it was put off while any outbox was coming,
and kept a stale count of unheard phones, so `unsafe` could be 0 just after a write-off.

## Options

| Option | Verdict |
| --- | --- |
| Put the open page into custody's plan | Plans come every five minutes and speak of whole pages, so large pages stay out. |
| Mark thin entries as unsafe again, and let the live path copy them | That path counts phones however long silent, and would put old pages ahead of live writes. |
| **A census by position each second, with its own parcels in the bulk lane** | Chosen. It knows nothing of pages, so it will serve whatever stays plain beside shares. |

After a start the server cannot tell a lost copy from one in a pocket. So it waits a sync period for reports, and while any phone
is unheard it leaves a quarter of each room for new writes. Otherwise a restart at night would fill the few phones awake with history that
is safe elsewhere.

## Offering only what fits

The server learnt that a phone was full by sending it every unsafe write and being declined, once a minute for ever. Repair
would have made that worse. A phone now says how many bytes it would still take, in each report and acknowledgement.
The server sizes an offer from its own stored runs. Those are packed less tightly than what it sends, so a phone that has declined
nothing is always offered one entry.

| In the server's tests | 0.3.0 | Now |
| --- | --- | --- |
| Six full phones, three idle minutes | 5,929,236 bytes | 6,066 |
| Three reconnections of a phone with no room for the open page's photos | 1,662,306 bytes | 2,055 |
| One idle step of a full phone with 2,000 runs (`BenchmarkDrainOfAFullPhone`) | 29.6 µs | 0.03 µs |

For the second, the server remembers beyond the connection only what the phone lacked *after* a finished sync. Remembering all that it was
sent would leave a phone that was cut off, or restored, without recent records until the page closed. For the third, a phone whose
pruning failed tries again after a second, and the weight of its duty is cached.

## The figures

"Copies on phones" counted the phones that held a whole page. A page that its keepers held in pieces had none, though each entry had three.
It now counts by position. Phones silent for 16 hours are left out of every figure, as they already were from releases.

A check saw `gaps` for two seconds after a site-wide power cut, with every phone heard. Eight such cuts of real processes did not
show us that. It does follow when a heard holder stalls or reconnects in mid-transfer, so for three seconds that is now still `rebuilding`.
We tried the same grace for phones not yet heard, and dropped it: it would delay every true `gaps`.
The cause [turned out to be another](gaps-after-a-power-cut.md).
