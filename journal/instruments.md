# The drill's instruments

Every figure in this journal passes through a generator, an emulated radio and a judge. Each could flatter the product
without anyone noticing, so this page records how each was checked. Times are from a 32-core AMD EPYC that other jobs
were sharing.

## Making the generated events hard enough to compress

The aim was lines of about 250 bytes that `xz -6` shrinks by no more than 7 to 1. The first guess was that a large phrase
grammar (over 80 rules, with numbers in them) and a typo every 150 bytes would be enough. It was not: xz learns a
grammar in a few hundred kilobytes.

| Change | Bytes a line | Ratio, 60,000 to 80,000 lines | Ratio, 1.2 million |
| --- | --- | --- | --- |
| Grammar, rare typos, a staff name on every write | 245 | 9.45 | |
| Clipped and misspelt words, asides, lot numbers; names only when the phone is borrowed | 234 | 7.42 | |
| More asides, with more numbers in them | 248 | 6.99 | 7.14 |
| More and shorter notes, more shorthand | 245 | 6.76 | |
| Asides in most sentences (kept) | 249 | 6.66 | 6.82 (43.9 MB) |

The second wrong guess was that a sample stands for the whole. The whole packs 2% better, which took a passing 6.99 to
a failing 7.14. The test uses a sample, so its limit is 6.75.

Padding each body with a random token would have met the ratio in one line of code, and was not done: it makes every
coder look alike, and so says nothing about which to choose. The cost of the choice is that the notes are rougher than
most people's typing, and their vocabulary is far smaller. A coder that models words will do better here than on real
notes, so coders must also be tried on outside data.

The reference size is always real `xz -6`, on one thread, since threads cut the input into blocks and a larger reference
would ease every target. It takes four to six minutes for 1.2 million lines, so it is cached under the lines' hash.

## A radio that keeps its own time

A 1,460-byte packet lasts 0.58 ms at 20 Mbit/s, which is less than a timer can be trusted with. So the channel does not
sleep for each packet. Each packet's start is the computed end of the one before, and a timer only notices what has
already happened. A late timer delays a delivery, which counts against the product, and changes no rate.

The tests run on a fake clock, and require each setting to cost its airtime to within 1%. `BenchmarkRealRate` sends ten
seconds' worth over real sockets and timers, on two cores:

| Channels × phones | Rate | Share of it delivered |
| --- | --- | --- |
| 1 × 1 | 2 Mbit/s | 99.98% |
| 1 × 1 | 20 Mbit/s | 99.81% |
| 1 × 180 | 20 Mbit/s | 99.93% |
| 10 × 200 | 20 Mbit/s each | 99.49% |
| 1 × 8 | 400 Mbit/s | 99.91% |

The 2,000-phone row first read 97.2%, which looked like lock contention. It was the benchmark: it started the senders
channel by channel, so the last channel began late. Starting them in turn across the channels gave the figure above.

Where the model had a choice, it took the one that is harder on the product:

- A dead server sends no reset, even when another machine takes its address. Unanswered dials back off from 1 s.
- After a silent fault, traffic waits for the next retransmission, which backs off from 200 ms.
- A dropped reply is gone. Real TCP would deliver it a second later, and the case under test would never arise.
- A phone counts towards contention while anything is waiting for it, as well as from it.

It is kinder than a real link in three ways: no TCP or IP headers (2.7% on full packets, much more on a small write), no
acknowledgements, and no slow start.

## A judge that asks who still had it

"Everything written is exported" is the wrong test, because a write whose only phone was lost is allowed to be missing.
"Everything that surviving phones hold is exported" is wrong too, because a phone that threw a write away would pass.
The judge applies both what the disks hold and what each write was promised, and also counts a safe write's copies.

Its tests plant 34 faults, one at a time, and require exactly the right counts to rise. Ten further cases are things
that the promises allow, and must pass.

Its tables hold no pointers, and copies are counted by sweeping the ends of spans, not phone by phone. A million events
are judged in 2.6 s on four cores. A record of 12 million writes by 2,000 phones took 1.1 GiB; judging it against an
export generated on the fly took 123 s, and found the one line that had been left out.

What it cannot see: an author's order across a wipe, a restore or damage, and whether a write had three copies at the
moment it was called safe. It checks the copies at the end.
