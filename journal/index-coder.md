# The index coder

## The problem

An index is everything of an entry but its body. It is fetched first in a rebuild, it outlives bodies on a full phone, and
every receipt has one. Its canonical bytes are about 82 an entry, over three times what a coded body takes.

Files, command and machine are as in [body-coder.md](body-coder.md). The benchmark stamps the events itself, with each phone
syncing every five minutes.

## Three coders

Bytes an entry, on the drill's events:

| Entries | zstd of canonical bytes | Columns under zstd | **Modelled** |
| --- | --- | --- | --- |
| 12 | 43.4 | 38.6 | 26.3 |
| 400 | 24.9 | 15.0 | 10.3 |
| 8,192 | 18.4 | 5.2 | 3.9 |
| 16,384 | 18.2 | 4.9 | 3.6 |

The first two are in `baseline_test.go`. The columns leave out counters and counts that follow from an earlier entry, and do
not pay for the exceptions, so they are a little flattered. They would have been respectable: the model's lead of 1.3
bytes is 5% of a page. It was worth having because the range coder was already there for the bodies, and because the lead is wider on
small runs. It decodes in 0.6 to 0.8 µs an entry, and a receipt of 12 in about 60 µs. An outbox batch of 377 events by one
author takes 4.0 bytes each.

What is left is mostly chance: which of 180 authors, which patient, and which millisecond.

## What was tried

| Idea | Bytes an entry, pages of 8,192 | Kept |
| --- | --- | --- |
| Entities by how often each has come | 4.08 | |
| … first trying those that this author has written to | 4.03 | no |
| … in pools by ward | 3.90 | yes |
| … both | 3.93 | no |

I expected an author's own patients to be the best guide. A page has only about 45 entries by each author, which is too few
to learn from. The codec is not told the wards, so the encoder finds them by label propagation over who wrote to whom. It
found exactly the drill's six in each of eight pages, and six to eight with the second generator.

**Clocks.** A time is coded from the previous entry's. So that wrong clocks do not spoil that, the encoder may send a skew for
each author. With clocks off by 5 s (one standard deviation) the index grows only from 3.89 to 3.95.

**Batches.** The benchmark's entries arrive one at a time, and hid a fault. Pages taken from a real drill cost 4.4 bytes an
entry, because there each phone sends several events together, and the jump in time into and out of each batch was paid for
twice. Measuring the next author from the start of the batch brought those pages to 4.15 (commit 8903a47).

**Seen** costs 0.1 to 0.2 bytes in those pages. Listing every bound that had come before made synthea worse, 4.69 → 4.96:
its authors write rarely, so that most entries have a new bound, and a match with an old one was chance. The encoder now
refers to an old bound only where that is likely to be cheaper than the distance.

## At ten times the size

Each page spells out each author's random 32-bit phone and 48-bit boot, which no model can shorten. With 2,000 phones:

| Entries | 4,096 | 8,192 | 16,384 | 32,768 |
| --- | --- | --- | --- | --- |
| Bytes an entry | 10.1 | 7.6 | 5.9 | 4.6 |

So a large site wants large pages. Numbering authors by the roster would save much of this, but a page could then not be
read without the roster, and boots would still have to be spelt out. It was not built.
