# The independent check of 0.7.0

A model that wrote none of the product ran `check local` on it, and extended it to the new promises. All runs were on one shared machine, whose load average was between 85 and 250 whenever it was read.

## The promises, and what checks each from outside

| Promise | Checked by |
| --- | --- |
| 1 to 8, and 10 | The main site, as before |
| 9. Proved the same | Not by `check`, beyond a rebuilt site having the same fingerprint. The end-to-end tests have checkpoints. |
| 11. Copied with no server | A new site with two wards: 42 trial rebuilds, and three outages in which hubs and phones are killed, frozen, destroyed and restored |
| 12. Seen with no server | Three native apps on that site, which share a chart |
| Encrypted disks | A search of every folder, and a server that starts with no kit and no phone |
| Roles | A reader and a holder that keep the only other copies |

It does not see browsers, Android, a real radio, or a site large enough to share its phones among groups of hubs. Phones are cut off from each other by freezing them, so two groups never run at once while apart.
Changes of kit, restricted notes, the access log, referrals and pocketed phones are not in `check`. Seven earlier scripts for those passed, once each, on 535227ad.

## How to check "any one other phone"

Destroying two drawn phones tries one pair in 21. It is also too easy, since an author soon has six copies. So the check kills every phone, and has copies of their folders rebuild a blank server without each pair in turn.
It does that again after leaving only three phones on, and then two, so that no write has a copy to spare.

## Planted faults

`check/judge/outage_test.go` plants faults in a fixed record. I also built the product with five faults:

| Fault | Caught by |
| --- | --- |
| One holder makes a write copied. | 111 copied writes were absent from a trial. |
| A phone counts as heard for 9 s longer. | 84 screens called a dose due after 25 s. |
| The store keeps plain text beside each record. | 15 of 22 searches |
| A holder is sent plain copies. | Its folder gave records. |
| A reader's or a holder's phone takes a write. | **Missed at first**, because the server's later refusal passed for the phone's. It is caught now. |

The 2 s of promise 12, the order of copied writes and the list of unheard authors have faults planted only in the fixed record.

## Faults of the product

- **A restored app called a dose due that it had given** ([N602](bugs/N602.md)). A hub had the dose, and the app passed over every post with its own phone's number. It is fixed, and the act now passes.
- **A gap with every phone heard, and none lost.** On fc38dbd3, from 0.6.0 with seed 222484, a server was destroyed about a second into its term. Its last position but one stayed missing, with no index.
  No client had been told that position, and no promised write was absent at the end. Only a write-off made the site whole.
  It is probably N592, whose fix that build lacked. It did not come back in three later runs, but nobody has repeated it on either build, so that is not confirmed.

## Faults of the check, and my wrong guesses

- Printing a verdict with promise 11 panicked.
- The act of two nurses wanted exactly two alerts. A dose that a hub could have shown now raises a third. The nurses now work out of reach, and the same two are demanded.
- One entry stayed unsafe for three minutes, and I reported that as the product's fault. It was the site's twelfth body of 2 MiB, and large bodies are sure of only a tenth of the room.
  A small site with the same budgets stuck at its fourteenth, and `status` said why. The act now raises the budgets first.
- I took apps that never called a dose due after a restart for a fault. My client had told them that a form was open, so they rightly put off saving their charts. That mistake also hid N602.
- Once an app doubted a dose for a whole outage, and named four running phones as unheard. A phone passes on its last 16 saved writes, which at this load is less than an app's sync period, so that is probably the stated limit.
  The other phones now rest before those outages. So the live view is no longer checked through a server's death under full load.
- One export in mid-rebuild seemed to list 19 events too early. They had lost their first stamps, and so stood just before their phone's next event, which that export did not yet show. The final history has it there.
  An incomplete export may now list an event early if the final history does too. I changed that judge after the failure, and judged the same record again without playing it again.
- The outside system at first wrote to the trials' servers, whose histories are thrown away.

## Failure at peak

With a third of 180 phones frozen, at 60 writes a second, the others' writes were safe in 0.50, 0.58 and 0.23 s at p99. The target was 1.5 s. That was fc38dbd3 on five cores, at a load average of 85 to 97, with no earlier history.
The script does not know the state `copied`, and fails on it as soon as a server is lost. A copy that accepts that state ran all eight of its cases, and lost none of 23,268 writes.

## The runs

| Commit | Site | Seed | Writes | Verdict |
| --- | --- | --- | --- | --- |
| a132aad1 | Main | 118164 | 136,076 | Failed: the two nurses' alerts |
| d546a944 | Wards | 11 | 28,173 | Failed: N602 |
| fc38dbd3 | Main, from 0.6.0 | 222484 | 175,822 | Failed: the gap, and the twelfth large body |
| 535227ad | Wards | 13 | 31,449 | Failed: the dose that stayed in doubt |
| 17aae483 | Wards | 330876 | 26,015 | Passed |
| 17aae483 | Wards | 412365 | 26,772 | Passed |
| 17aae483 | Main | 330876 | 146,146 | Failed as run: the 19 early events. The same record passes the mended judge. |
| 17aae483 | Main | 412365 | 140,885 | Passed |
| 17aae483 | Main, from 0.6.0 | 504398 | 174,697 | Passed |

Those last runs did not have the larger budgets, so that act has only been run alone with them. The site with wards is never upgraded from an earlier release.
