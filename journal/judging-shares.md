# Judging shares

Every checker asked "which phones have this write?". With shares no phone has it, and a set of phones does. This is how the
drill, the simulator, the outside check and the way back from a lost kit came to ask about sets, and what they then found.

## Decode, or count

A block takes milliseconds to decode. The simulator checks a write whenever a copy or a symbol of it goes, against the loss of any
two phones. The drill's gauge reckons again each time a phone comes, on 369,000 shares at six weeks.

| Option | Verdict |
| --- | --- |
| Decode for every set | Not tried: 78 pairs of 13 phones, for every block, at every release. |
| Count what phones or the server report | No. That is the thing being judged. |
| **Count symbols on the disks, by seal and enrolment, and show apart that they are real** | Chosen. The simulator codes the page again and compares as each share is stored. The drill decodes 64 blocks from phones drawn at random. |
| Run `phone export` without each two phones | Chosen for the outside check, which may import nothing. Seven phones make 21 exports a round. |

Counting is exact without trying sets. To lose a write, every plain copy must go, so those phones are lost first, and then the
largest shares. `pool` has a twin that tries every set. The same holds for k: the worst set is the phone with fewest symbols among those
that have synced since the write, and then the smallest others.

## What the simulator found

Its pages were a few hundred bytes, and its phones kept everything readable, so no story would ever have rested on a symbol. Half the
seeds now draw larger writes and budgets of 30 to 150 kB. A soak counts the schedules that came to each case, since we had no other way to know
that a case was being reached. Of 2,500: 1,459 coded a page, 998 had a safe write on fewer than three plain copies, 641 released symbols, 915 fetched them,
360 coded a page under two seals, and 253 had forged or rotten ones.

No write was lost in those. **The stated k was false in 28 of the first 200.**

| Cause | Fix |
| --- | --- |
| The server guessed how fresh a phone was from what it held. One with no room for the tail, or sent only some of its shares, passed as the freshest. | It records what each sync covered, and sets that against the next report. |
| That record outlived a term, in which the phone had synced with a server that had more. 1 in 2,500. | It holds for one term. |
| The promise was ended at the last stamp of the page before. Where terms overlap, that is after the failing page began. 1 in 2,000. | A term's first page begins at its opening. |
| A phone finished a sync, and lost its link before it could say so. | Such a phone is never the freshest, until it reports one. |

That first fix took the 28 to one. In the same step the checker stopped blaming a server for what a phone had pruned since its last report, so we do not know how many were due to each.

We also thought of having the phone withhold its "last sync" when it had declined something. That leaves pruning after the sync uncovered,
and a small phone would never show a sync at all.

Two alarms were the checker's. Wrong phones had voted the site's clock a year ahead, and syncs are dated by it. And it would not
count a block that merely overlapped a revoked server's late seal.

### Rules turned off

Of 13 rules, 9 were caught at once, within 32 seeds. One edit hung the rebuild where it should have lost a page, and was rewritten. The other three showed holes in the simulator:

| Not caught in 600 schedules | Why | Now |
| --- | --- | --- |
| Symbols give way to the phone's other records | Twice what decodes has so much slack that no write came near risk. | Every symbol that goes needs a release. Caught at seed 2. |
| Released symbols still count | Phones were seldom all squeezed at once, to the last spare symbol. | A fault does that. Seed 64. |
| A forged share is never named | After two failed decodes the server asks other phones, and there always were others. | A fault leaves a forger and just two others. Seed 184. |

### Soaks

The machine was shared, and a schedule took about 0.3 s of CPU. So we played 11,000 fresh ones, on four commits, where we had aimed at 100,000.
Four failed. One was the record that outlived a term, and one the late seal, both above. In one a forger's sound first symbols gave a second server an event's
first stamp, which the checker did not allow for. In the last a chart was served early without a write that a phone had just got, which is no matter of shares.

Another soak found a page that a revocation excluded, of which the phones that were left could decode only the essentials. Those never reached review,
because the server waited for both layers. They now do, where the whole page is void. Where part of it is valid, they still wait.

## What the drill got wrong

[The figures](keeping-shares.md#how-many-phones-proved-enough) come from full-size sites. We first scaled everything down by eight, pages too. A phone of the earlier design
then held 4.3% of two weeks, where its budget suggested about 8%, so we dropped that.

- **The last tail was not compressed.** A fast-forwarded history sends what a page will replace as it is. Nothing replaces the last tail, and its 2.5 MB pushed every readable page off
  16 MB phones. The row for two weeks at 16 MB was run so, and so was that for six weeks. We blamed this for the promise ending 9.8 hours back. With it mended, another site's ended 9.4 hours back: the window really is that small.
- **Time was skipped while symbols were being handed over.** Symbols that are too few to decode are owed to nobody, so the drill hurried on. At six weeks and 16 MB, the night's 19 phones had eight real seconds
  to send about 190 MB before their shift ended, and the rebuild stopped at 1.6 of 16.8 million events. We take that to be the cause, and the drill now waits, but there was no time to run that site again.
  Its server used 2.7 GB, and we stopped the drill after three minutes of judging, with 15 million entries missing.
- **One curve was thrown away.** The earlier design at two weeks and 16 MB, prepared under a load of over 100, had 1.4% of the history on a phone and only 79% on all of them in runs. We guess that pages were not being made fast enough, and did not find out.
