# Holding large bodies apart

A page carried every body in it. At 300 photos of 300 kB a day that is 90 MB beside about 9 MB of everything else, so photos set the number of phones that a rebuild
needs, filled the readable window in three hours, and went to every phone. When the phones were full, doses stopped becoming safe with them. Those figures are
arithmetic: no drill was run with photos inside coded pages. All runs below were on a machine that others were using.

## What was weighed

| Design | Why not, or why |
| --- | --- |
| Stop copying photos when room is short | Not enough. A photo that is not safe is still in its page, and the page must be kept. |
| Cut the page at each photo | No new format, but six weeks would be 13,600 runs in place of 1,025, each with a seal and two proofs, and compressed apart. Not built. |
| A third part of the page, and a third layer | A page's photos would be safe all together or not at all, and could not be coded again while one was missing. "Whole" would need a fourth level in every report. Not built. |
| **The page keeps a digest; each photo is a run of its own** | Copies are already counted by position, so a page with holes needs no new message. Chosen. |

A whole page's key lists the places that it leaves out, so holdings are exact without reading anything. The price is that `custody` thinks in whole pages, and
`server/apart.go` must translate both ways. Three of the simulator's mutants are for this path.

A photo's shares are the fewest that are thick, with no steps down. More would let fewer phones return photos, and need trims and a second budget for them. At 180 phones four
symbols each is 2.8 times the photo, hardly less than three copies. What coding gains there is that a phone can read none, and that any 65 phones will do.

## Measured

| Run | Result |
| --- | --- |
| Drill: 180 phones of 64 MB in shifts, 3 days, 300 photos a day, seed 77 | k = 5 on 100 draws. 99.9% of entries were back 19 s after the server started. The 70 night phones returned every photo, as they woke, in 222 s. |
| The planner with no bytes, with photos filling their part of each phone | k = 5, 5 and 17 at 3 days, 2 weeks and 6 weeks. Without photos, 5, 5 and 13. No drill was run at 2 or 6 weeks, and the one above was of an early build, before most of the mends below. |
| Drill: 40 phones of 16 MB, 2 days, 294 photos, seed 79 | 232 photos never became safe, and every other write did. k = 5. Charts in use after 4.0 s, everything after 16.4 s. |
| 2,800 fresh schedules | None broke a promise. In 404 a page left out a body. |
| 3,500 more, built with 1,800 bytes as large and 3 to a run | In about two in three a page left out a body. One batch of 1,000 found the last fault below; the others broke nothing. |

**The page's limit of 24 MiB** still counts photos, since a page is read whole into memory. At 300 a day and 400,000 other entries, three days stayed in one term, and all 73 pages were full.
At a quiet site the term would end at every 60 photos or so.

## What went wrong

- Photos were first sealed with the quick effort, which stores base 64 as it is. A third more room went, and a mirror's copy had another seal, and so other shares.
- A write claimed to have seen a photo that its phone only named, through `recall` and through slices. Leaving every photo out of `Seen` would have hidden the doses after it, so
  only the photos of the write's own charts are left out.
- A newcomer looked empty, and would have been given waiting photos before its shares of the old ones. Its due is now counted first.
- A full site traded copies for shares two at a time, 877 kB in three idle minutes for six phones. No new photo is now coded while any waits.
- Waiting photos sat in outboxes, and charts waited for outboxes: 84 s in a drill with 290 MB of photos. A chart no longer waits for writes that are in pages.
- Five weeks of waiting photos would be 24 MB in each outbox, half of a phone's room. Once stamped they are outside the budget.
- Photos were left out of `room on phones`, which then said 0% of phones that were a third full.
- A page that was only partly coded was planned as a tail, so nothing asked for its essentials: 23 of 1,000 schedules, and none once that was mended.

## What is left

- Each photo that comes back has its page's sheet written again. With 50 to a page, 290 MB took 79 s of CPU.
- A report lists each coded photo's position: about a thousand at the default budget.
- Shares of photos are never sampled or cut down, except by a phone whose budget is cut.
