# The server's CPU and memory in a large rebuild

## The problem

Version 0.4.0 missed three targets. With no limit on the channel a rebuild cost 11.8 s of CPU, against 6.0. Six weeks peaked at 630 MiB, against 600.
And `ten-times` had no figure, since its site took over half an hour to prepare. When we could prepare one, its rebuild did not finish either.

**The memory target is now met. The other two are not**, and [the roofline](#the-roofline) says why.

## How it was measured

A full `ten-times` needs 30 GB twice, which our virtual machines lacked. *Five million* below is that scenario with `events` at 5,000,000 and the budgets cut
to match (6.7 and 250 MB). It still has 2,000 phones, ten channels and a backlog of 720,000 writes, and 6.1 million events in all. It ran on two virtual
machines of 8 cores, the server on 4 of them, on seed 7101. Each figure is one run, and every change was tuned on that seed. One binary took from 9.6 to 14.0 s
of CPU for `no-limit` on one such machine, so only large differences mean anything.

## The roofline

This is `no-limit` before these changes: the mean of two profiles, 11.1 s for 1.3 million events.

| Work | s | µs an event | Can it go? |
| --- | --- | --- | --- |
| Decoding pages | 4.4 | 3.4 | Only with another format, which would cost airtime: see [decoding](decode-speed.md) |
| Hashing entries, laying them out by entity, S2, writing | 1.9 | 1.5 | A third at most |
| The backlog: unpacking it, its receipts, and making its pages | 1.7 | 23 for each of 72,000 | No. 0.3.0 made those pages after the clock had stopped |
| The drill's reads of the charts in use | 0.85 | | They are part of the measure now |
| The deciding thread | 0.8 | | |
| Collecting garbage | 0.45 | | Some |
| Decoding shares | 0.4 | | About half, with a kernel that does ten rows at once. Not built |

Decoding and the backlog alone come to the target's 6.0 s. At ten times the size the same sums are over 100 s, which is 25 s on four cores with nothing else to do.

**We did not put off decoding.** A page's bodies are proved by its seal, so the server could call them held and decode them when it has time. That would take about 5 s
out of the measured stretch, and meet the target. But the fingerprint needs every body, so the site could say `whole` no sooner. Essentials already go first, and an opened
chart already has its pages decoded next. The only thing to change would be the drill's number.

Seals are checked on the deciding thread, and stay there: `ed25519.Verify` was 0.06 s of 13.8.

## Preparing the site

The history ends with one sync in which every phone is due its shares of every page. On a copy with 634 small pages, at a machine load of about 70:

| | Phones synced a second |
| --- | --- |
| Before | 4 |
| A tally that is kept between plans; coders for 192 KiB of pages a phone, not 16 MiB in all; 128 phones at once, not 32 | 16 |

Those were not timed apart. In the profiles, tallying fell from 5.0 s in 15 to 1.3, for two and a half times as many plans, and wrapping pages from 2.7 s to too little to show.
What is left is coding and signing the shares. Five million is prepared in 253 s.

The kept tally compares each phone with what was last counted, and trusts no flag that says "changed": a missed flag would release a copy that is needed.
Coders that nobody has wanted for a minute are now let go, so a small site keeps less than it did.

## The rebuild of five million

| Step | Settled, s |
| --- | --- |
| Copies and offers are counted in one sweep, not phone by phone. Before that a smaller copy stood at 7% after 84 s, at a load of 86 | stopped at 124 s, with 60% in |
| The backlog's copies are counted apart from live writes', ten times less often; the planner's search ends early; a request for symbols is counted at its real size | about 73 |
| The same with an early form of the new pacer, on the quicker machine, as are the rows below | about 72 |
| At least one channel for each 300 phones; receipts sealed by workers; less scanning of waiting sessions and holders; slow phones' outboxes do not hold back fast ones' | 50.3 |
| Symbols in place of a few phones' plain copies | 57.3, though the history was in by 37.7 |
| One core in four makes the backlog's pages while it is stamped; a page goes to a keeper with room for all of it | 37.6 |
| All of it as merged | 35.2, with every promise held, on 121 s of CPU and 1,004 MiB |

Three things that cost nothing at 180 phones decided it.

- **The deciding thread was the channel's limit.** It was 70 to 80% busy, and drained as seldom as 20 times a second. The pacer took that delay for a queue, and kept three requests
  in flight for ten channels. Counting copies, searching 2,000 holders for each request, and sealing 600 receipts a second took most of it.
- **The pacer never found a second channel.** It looks for one by trying to pass the first one's rate. Here most phones have not been timed and each has a few kilobytes, so a look never filled even one.
  No access point serves 600 phones, so their number now sets a floor. A site that did put so many on one channel would get a longer queue; we did not run that.
- **Four phones had a day's plain copies, all on one channel**, and a plain copy was always preferred. They sent the last quarter of the history alone, for 25 s.

The fifth row is worse than the fourth. With the history no longer waiting for one channel, it took the cores that the backlog's pages had used, and those pages did not start until the last outbox was in.

Outboxes still take about 30 s, since each batch waits until three keepers have its index. A live write's p99 is over a second. The server's CPU is mostly what the roofline lists.

## The full size, and one try that failed

One run of the whole `ten-times`, on `06260a7` and seed 9901, settled in 74 s with every promise held. It had 8 cores of a heavily loaded machine, and the server used 213 s of CPU and 1,142 MiB.
The outboxes took the first 42 s. That is 18,000 writes a second over ten channels, hardly more than one channel carries.

A log of messages, on a copy with 3.6 million events, showed them coming in bursts. About 32,768 writes are asked for, and then none until keepers have their index, 0.7 s later at the median.
We guessed that a keeper's lane was to blame, since it sends one message at a time and was given one for each batch. So the next index waited for the last to leave, and then took all that had been stamped meanwhile.

| One run each, on two machines | Outboxes in, s | From a batch's last byte to its receipt: median; p99, s | A live write at the server after 9 s: median; p99, s |
| --- | --- | --- | --- |
| As it is | 25 | 0.67; 3.1 | 0.34; 2.7 |
| One index at a time | 31 | 0.88; 1.7 | 0.37; 0.75 |

That shortened the tail and slowed the whole, so it is not in. The guess was wrong or not the whole cause. The keepers' own channels are full of history meanwhile, and we did not try sparing those.

With budgets of 2 MB, 2,000 phones were nearly full, and sent 60 reports a second. Each report had the idle planner survey every phone's holdings again, which was 24 of the deciding thread's 37 s. A survey now joins only the pages that are wanted;
we did not time that site again. Before that its backlog took 94 s to be safe in one run and over 140 in another, and the server reached 3.4 GB, as late keepers' copies were sent again to others.

## Memory

Six weeks, seed 77, one run each at a machine load of 40 to 80. Both passed every promise.

| | Peak, MiB | CPU, s | Settled, s |
| --- | --- | --- | --- |
| Before the changes below | 656 | 216 | 230 |
| After, with other work of the same hour | 567 | 193 | 231 |

The peak is 1.7 times what is live, plus about 100. It comes just after the rebuild, when every phone syncs and the directory is made. The sizes are from heap profiles, and the changes were not run apart.

| What was live | MB | Change |
| --- | --- | --- |
| The index of stamps | 77 | A stamp is a 16-bit distance, and the other 16 bits are kept only where they are needed. A chunk is 160 bytes, not 288 |
| Kin of every wristband and unit, twice | 41 | One that is alone has no list |
| Two zstd encoders with windows of 8 MB | 19 | Small data has a small window, and large encoders are pooled. A page is no longer zipped whole only to see that the model won, which was 9% of encoding it |
| The drill's question about coverage | 15 | It is told only of pages that have changed. This also made a fifth of all garbage, and 9 s of CPU, so it corrects the measurement |

A sheet is now copied once on its way to the disk, not twice, and a ledger's job keeps its decoder's arrays.

## No limit

**We measured no gain.** The release and the new build ran side by side, each on four cores of one virtual machine, on seeds 7101 and 7102. The first five pairs are from before the new pacer.

| Server's CPU, s | | | | | | | | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 14.8 | 16.7 | 13.9 | 16.1 | 18.5 | 18.9 | 11.3 | 13.0 |
| New | 14.7 | 15.5 | 19.0 | 21.2 | 19.0 | 17.4 | 13.1 | 12.9 |

The median ratio is 1.01, and three pairs are clearly worse. We think that is the machines, whose cores differ from minute to minute: in one set of profiles the same pages took 17% longer to decode,
and in another 2%. The ledger's benchmark, run in turn on the same two cores, took 8.2 and 7.2 s before the changes, and 7.6 and 6.9 after. A quiet machine should settle it.

## Wrong guesses

- **That more processors for Go's scheduler would shorten the deciding thread's wait.** The server already has two more than its cores. With four more we saw no difference that the machines' own did not explain.
- **That the second layout of a page was a large cost.** On a quiet machine most pages have all come before their first stage is decoded, and so are laid out once. Reading sheets back was 0.23 s.

## Left

Making a large site's snapshot takes a minute or more of one core, as it reads each chart by itself, and a server that is told to stop waits for it.
