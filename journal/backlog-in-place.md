# An outage's writes cross the air once

## The problem

After two days with no server, 0.6.0 put 82 MB on the air, and settled in 72 s. With copies between phones that became 111 MB and 85 to 102 s,
though six phones now held each write. [The manual](../docs/internals/protocol.md#writes) has the design that came of this, and why it is safe.

Unless a figure is said to be from a quiet machine, it is one run on five cores of a machine at a load of 80 to 160. Trust its bytes, and not its seconds.

## Why copying had made it worse

| Cause | Evidence | Cost |
| --- | --- | --- |
| There was more to recover. | 75,000 writes that had been lost | 2 MB up and 5 down, at best |
| Holders joined almost nothing. An author sends its newest 32 writes first, which begins a new chain, and only one chain could be joined. | 98,000 writes in 6,600 records, at 110 bytes each | 5 MB more up. Holders filled four times too soon. |
| The server compared every holder's list with its own, every 50 ms. | A profile | 28 of the loop's 36 CPU-seconds |
| A joined stretch lost its age and its term. | The first trial stalled for 4 s, since every holder seemed to date from before the last server. | It was also locked at once, in place of after a day. |

In `ridgeback-wifi`, copying cost 1.1 s on one seed: 26.6 s against 25.5 with no native phones. It put 1.8 MB more on the air, which is 0.9 s of it: 0.7 up, where the
holders' lists go, and 1.1 down. We did not find out what the bytes going down were.

## The roofline

The channel carries 2.04 MB/s. `two-days-dark` has 25 MB of history and 864,000 writes at 24 to 26 bytes, which is 23 s. Handshakes and small turns add about 4.
No chart is known to be complete until the whole backlog is in, so the charts in use need 11 s of air, and 3 more for the opening and the snapshot.

| Writes compressed together | 16 | 64 | 256 | 400 | 1,024 | 2,048 | 4,096 | 8,192 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Bytes each, before signatures | 64 | 66 | 41 | 38 | 30 | 26 | 24 | 22 |

Whether they have one author or 32 makes no difference. Encoding takes 20 to 30 µs a write, decoding 3 to 8, and zstd of the stored form 2, for 57 bytes.

## What a holder keeps

| Option | Why not |
| --- | --- |
| The stretch's own bytes, under the seal | It would cost phones nothing. But three holders must have cut and joined alike, and a stretch of 16 would need a seal of its own. |
| A run that is compressed as a page is | 25 µs a write, on the server and on each holder, and their encoders must agree to the byte. |
| The stretch, and the stamps beside it | Every reader of a phone's store would need to know: rescue, handover files, pruning and the judges. |
| An ordinary run in the stored form, under zstd | Chosen. The seal covers the stored form, so nothing else changes. It takes 57 bytes a write until its page comes. |

Half of a two-day backlog is locked, and its holders cannot read it. So stretches are now locked under a key that is sealed to the servers, and a server opens that for a holder which it has fenced.

## Invariant 3 is the hard part

A holder may keep position 5,000 only if the earlier ones are named. With one crew, the same three phones keep everything in order, and no index need be sent.
With several, each change of crew costs a round trip, or else the index, at 3.9 bytes a write to each of three phones.

| Design | Result |
| --- | --- |
| Convert strictly in order, and send no index | `ridgeback-wifi` fell from 37.9 to 31.7 MB, but live writes waited for the holders' CPU: 7.2 s at p99, against 4.1. |
| Send the index when over 16 live writes wait | 32.9 MB. In a long outage that many always come to wait, so the rule now weighs them against what is still owed. |
| Take everything from holders, crew by crew | Over a day, crews changed within each author's writes again and again. Holders had to compress nearly everything afresh, and live writes waited 26 s. |
| A fast author sends its own unless one crew has nearly all of it, or long pieces | Chosen |

We did not build positions that a holder keeps on condition that the earlier ones turn up. It would spare the index, and every reader of reports would have to learn of it.

## Each change by itself

| Change | Before | After |
| --- | --- | --- |
| Joining across breaks, and at 64 and 2,048 writes; joining inside a bundle; offering an outage's first writes again to the crew that the author settles on. These were measured together. | `ridgeback-wifi` had two crews and some 30 stray holders: 90 requests, 31 bytes a write | One crew: 20 requests, 23.4 bytes a write. Authors' own batches take 38. |
| Asking for a stretch up to its end, and leaving out a start that the server has | 41 bytes a write after two days | 26.7 after one |
| Slow authors' writes from holders | 15.2 s of airtime up after two days; 3.0 in `ridgeback-wifi` | 2.3; 1.4 |
| Outlines in place of copies, in `ridgeback-wifi` | 6.4 MB down | 1.1 with no index, and 1.9 with it |
| An author sends the writes that it made since the server started. Those had been copied too, and their receipts waited for the holders. | Stamped in 6.2 s at p99 | 4.0 s. This run also let holders compress while keepers named. |

On a quieter machine, before that last change and with the rest of this release, one seed of `ridgeback-wifi` settled in 22.6 s with 33.3 MB. With no native phones it took 25.7 s and 36.8 MB.
A backlog write cost the server 14 µs to open, off the loop, and 5 to stamp and store. Its index, its outline and its file were not timed apart. Its page is made after the rebuild.

On a quiet machine, one seed of `tent-is-hit` settled in 20.9 s with 32.4 MB, had the charts in use after 9.2 s, and stamped in 2.9 s at p99.
A one-day outage with a quarter of the history settled in 28.6 s with 27.9 MB, and stamped in 6.4 s. Taking everything from holders had given 40.8 s, 29.3 MB and 26 s.

## Not done

- **Slow authors of a backlog that is spread over crews** still send some of it, probably because they are asked before they are known to be slow. That took 6.6 s of the air after one day.
- **The outage's channel filled once.** On the loaded machine, seed 4737 of `tent-is-hit` reached 100% of the airtime, and lost 31 writes. Offering strays again during a change of crew may
  have fed that, and no longer happens. The same seed then lost none, but on a quiet machine, so the cause is not shown.
- **`two-days-dark` has not been timed with the chosen design.** The first design put 71 MB on the air, and took 115 s with the drill's phones starved of CPU.
  Later runs did not get through the outage in the time that we had. Half of their CPU went on authors counting their copies, which they now do only when those change.
- **Holders' CPU is on the critical path.** Five phones compress all of a twenty-minute backlog. No real phone has been timed at that.
- **The charts in use first.** A signature covers a whole chain, so a holder cannot prove a selection. And only the whole index shows that a chart lacks nothing.
- **Stable crews.** In skipped time, an author's consecutive writes often end on different holders. We did not find out whether real time does the same.

## Why each invariant still holds

An outline changes how a run reaches a keeper, and nothing else. What the keeper stores, acknowledges and later reports is an ordinary sealed run.

| Invariant | Why it holds |
| --- | --- |
| 3, indexes first | A holder is sent outlines only with the index of every earlier entry that three phones have not acknowledged and that it lacks. It takes the message whole or not at all. The server never counts an outline as given until it is acknowledged, since the holder may fail to make it. An author gets positions with no index only once they are safe, and all before them named. |
| 4, roll call | An author is heard only when the server holds every write that it listed, whoever brought it. The author's own report is still needed. |
| 5, once | A write from a holder is looked up by id, like one from its author. |
| 6, order | A connected author's writes are stamped in the order of its list, from one source at a time. |
| 7, seals | The holder checks the run that it made against the seal. One that carries other bytes under the same id fails that check, and keeps nothing. |
| 8, releases | `Taken` deletes nothing, and is forgotten with the connection. An author drops a write only on `Safe`, and a holder a stretch only on `DropCarried`. |

| The second server is lost | The third finds |
| --- | --- |
| Before any holder has stored the run | No trace of those positions, unless their index was sent. The author and every holder still have the writes. |
| After one or two have | The run, on a holder that reports it, and the index of all before it. If those holders are away, the writes are stamped again, and go back to their first place when the run comes. |
| After three have | The same, and the write outlives any two phones. |

A run that a holder has made takes about 60 bytes a write, where a page takes 21. So a third server that starts before the next syncs has more to fetch.
