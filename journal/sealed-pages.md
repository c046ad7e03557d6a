# A page is back when its seal checks

## The problem

0.8.0 already put off decoding old notes, but only by seconds. A checkpoint hashes decoded entries, so the site could not be `whole` until every body had been decoded and filed.
That was a third of a rebuild's processor time and three quarters of its writing, and on a slow server or a card it took the cores and the disk from everything else.

## The decision

Each volume of the directory lists its pages' fingerprints, each under the page's seal, in 46 bytes. The checkpoint is compared by those. Bodies are decoded when they are read, or once the rebuild is over, and the checkpoint is then compared again.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where do the fingerprints go? | The seal; the checkpoint; the counts; the volumes | The volumes. Every rebuild fetches them anyway, and phones keep them unread, so no phone need change. A seal's form is on every stored page. The counts are fetched only when pages are missing. |
| What does a line name? | The page; the page and its seal | Both. With the page alone, anything that a thief had sealed for those positions would pass until it was decoded. Now the thief must sign a volume too. |
| What if the listed fingerprints do not match? | `differs`; decode and see | Decode. The list may be what is wrong, and a false `differs` keeps a site from ever being `whole`. |
| What is signed meanwhile? | Checkpoints by the list; nothing | Nothing. A phone keeps one checkpoint for each key, so a wrong one would replace evidence. |
| Do syncs wait for the decoding? | Yes, as before; no | No. They send sealed pages. A new snapshot does wait, since it reads long stays whole. |
| What does an export say? | Not complete; it waits | It waits. It needs every page decoded in any case, and programs export as soon as the site is `whole`. |
| When is a page called held? | At the end, as before; as it comes | As it comes, once the snapshot serves the charts in use. With no spare decoding, `events` stood at 41% for the last 60 s of a thin rebuild. |

Pages that leave out pictures were never put off before. At a site that takes photographs that is nearly every page, so they are now. A page is decoded when one of its pictures comes, which is after all the text.

A restart used to decode all of a postponed page again. That was a few pages, and would now have been the whole history, so a start finds the file of its essentials and postpones it again.

## The judges

They are in `sealedpages_test.go`. Seven faults were planted one at a time, and each failed at least one of them: no second comparison, any list believed, a list's difference believed,
a revoked signer's list kept, a checkpoint signed early, a picture called held with its page, and no exception. The simulator and the drill do not take the new exception as an excuse for a missing record.

One judge found [a fault of 0.8.0's](bugs/N2150-resent-write-taken-for-a-clones.md).

## Wrong guesses

- **That larger volumes would change nothing else.** Five tests then waited for the whole history before their first chart. The directory had come to need a second request, and on a slow channel the search for fast phones went ahead of that for as long as any phone was untimed. What somebody is waiting for now goes first.
- **That the ledger's bookkeeping would do as it was.** Three questions that the loop asks at every turn visited each undecoded page. There had been a few dozen, and at 67 million events there would be 4,000.

## What it gains by itself

`BenchmarkRebuildSealed` and `BenchmarkRebuild` take Ridgeback's 73 pages as far as the site can be `whole`. Each ran three rebuilds, once, on two cores of a busy Xeon.

| | Every body decoded | Left sealed |
| --- | --- | --- |
| CPU-seconds | 11.3 | 2.6 |
| Decoded pages on disk, MB | 139 | 27 |
| The same with the sealed pages, in bytes an event | 138 | 44 |

In proportion, 67 million events would take 145 CPU-seconds in the ledger and write 2.9 GB, against targets of 400 for the whole server and 4. **That size was not run, and neither was `six-weeks-grown`.**
The work is put off and not saved: it is all done once the site is `whole`.

## The whole rebuild is slower than the marked commit's

These are medians of three runs in turn on an idle machine, with the range, on seed 7501, which nothing was tuned to. To fit the time, only 12 phones ran apps, none was native, and screens were watched for 45 s.
Neither build was kept, so these cannot be repeated. The new one also has the relay and the early list, but not the cheaper folds and borrowed lists that came after it. Every run kept every record.

| | Floor; target | The marked commit | New |
| --- | --- | --- | --- |
| `small-server`: settled, s | 22; 35 | 51.7 (48.9 to 55.0) | 62.8 (62.8 to 71.5) |
| Its care ready, s | 10; 20 | Never | Never |
| Its CPU-seconds until settled | | 26 | 50 |
| `fast-wifi`: settled, s | 5.5; 6 | 11.3 (11.0 to 11.4) | 14.4 (13.4 to 15.8) |
| Its `whole`, s | | After 13.3 | 12.5 |
| Its slowest first read of an old chart, s | 0.1 a page; 1 | 1.1 (0.6 to 1.1) | 3.0 (1.6 to 3.9) |
| Its peak memory, MiB | | 316 | 574 |

So all of those targets are missed, by both designs. The profile of `small-server` says why. It ends when the server has everything, so a longer rebuild also has more live work in it.

| CPU-seconds, medians | The marked commit | New |
| --- | --- | --- |
| Decoding and filing pages | 8.6 | 8.1 |
| The early list | None | 7.7 |
| The early board, which the drill asks for from the start | None | 7.5 |
| The drill's reads of charts | 3.4 | 6.0 |
| The loop | 3.2 | 4.7 |
| Sealing the backlog's pages and copies | 3.1 | 3.4 |
| The collector | 1.8 | 3.4 |

**I expected the first row to halve, and it did not move.** A slow server had few spare cores for old bodies before. What it decodes now is the pages after the snapshot and those that readers hurry, and the list and the board hurry more of them.
Sealed pages shorten a long history's rebuild. At Ridgeback's size the cost is in the folds for staff, which the marked commit did not start until it was `whole`.

The roofline is the processor's. Two cores that are 3.5 times slower give 20 CPU-seconds in 35 s. The indexes, the backlog and the loop need about 11, which leaves 9 for all reading, where it took 21.
On `fast-wifi` those 11 are 5.5 s of two cores. The air is no lower a bound: 32 MB take 2.6 s, but the twenty slow phones' handshakes, outboxes and receipts took another 4.7 in both builds.

An old chart's first read is slower because more of its pages are still sealed, and readers share one workspace for decoding.

## Not built: a seal beside a holder's stretch

A holder makes a run of each stretch that it carried, from an outline. The plan was for it to keep only the outline. These are one holder's costs, for a stretch of 4,096 writes on one core of a Xeon.

| Design | µs a write | For two days' 864,000 writes, s | Bytes a write on the holder |
| --- | --- | --- | --- |
| As it is: decode the stretch, make the run, squeeze it and check it | 10.1 | 8.7 | 61, and 22 until the stretch is released |
| Keep the outline, having checked that it fits the stretch (the parts, timed apart) | 6.5 | 5.6 | 22 |
| Keep the outline unchecked | Under 1 | Under 1 | 22 |

The air needs 11 s for those writes. So a holder that is as quick as this core keeps up as it is, and one that is three times slower does not with the second design either.
Only the third ends the wait, and it needs the server to name each stretch by its signed head, since a clone's writes have the same ids. Half of such a backlog is also locked, so the run could be made only with a server's key at hand.
Every reader of a phone's store would have to know that, and rescue among them. `two-days-dark` was not run: since writes are spread, the drill takes about 500 s of a busy machine to play 72,000 of them.
