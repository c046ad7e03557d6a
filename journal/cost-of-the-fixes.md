# What the fixes since 0.7.0 cost

A rebuild settles 3 to 6% later, its charts come about 2 s later, and its server uses 14 to 29% more CPU. An outage takes 7 to 14 points more of the channel.
The first timings showed a nearly full channel, on which copies and colleagues' records missed their targets of 2 s. That was [N1190](bugs/N1190-words-fill-the-air.md), and [its fix](#after-n1190s-fix) won most of it back.
All eighteen full drills passed their judge, and lost no write. The judge does not hold a drill to those 2 s.

## Method

*Old* is 0.7.0, `626eaac9`, and *new* is `e5b7a846`. They took turns, three times each, on a virtual machine of 32 AMD EPYC cores with no other work.
The two scenarios ran side by side at full size, on 16 cores each. In a checkout of each commit:

```sh
go generate ./web/... && go build -o bin/ ./cmd/lifeboat
taskset -c 0-15 bin/lifeboat drill --json --seed 84401 --site sites bench/scenarios/ridgeback-wifi.json
```

Each build's first run prepared the site, and its others reused that. Unlike [0.7.0's own figures](figures-0.7.0.md), these have one seed, and their disks were not in memory.

## Every run

Times are in seconds. With both builds, `ridgeback-wifi` ended `whole`, and `tent-is-hit`, whose destroyed phones stay unheard, ended `caught-up`.

| The rebuild | Build | Essentials | Charts | Settled | Backlog safe | Stamped, p99 | The same with no backlog | Safe, p99 | MB on the air | Server's CPU | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ridgeback-wifi` | old | 9.75 | 8.45 | 20.9 | 6.05 | 2.15 | 0.13 | 2.69 | 32.5 | 19.4 | 301 |
| | old | 9.79 | 8.45 | 21.1 | 6.18 | 2.40 | 0.18 | 2.76 | 32.5 | 17.5 | 319 |
| | old | 9.90 | 8.61 | 21.0 | 6.34 | 2.25 | 0.13 | 2.59 | 32.4 | 18.4 | 344 |
| | new | 10.7 | 10.5 | 22.2 | 6.84 | 2.89 | 0.31 | 3.94 | 33.1 | 23.7 | 353 |
| | new | 10.8 | 13.0 | 21.9 | 7.12 | 2.82 | 0.16 | 3.97 | 32.9 | 22.1 | 335 |
| | new | 11.2 | 13.2 | 22.0 | 7.01 | 2.79 | 0.20 | 3.10 | 32.7 | 23.8 | 301 |
| Change in the median | | +10% | **+54%** | +5% | +13% | +25% | **+48%** | **+46%** | +1% | +29% | +5% |
| `tent-is-hit` | old | 9.27 | 8.01 | 20.1 | 5.68 | 2.03 | 0.13 | 2.57 | 32.1 | 18.9 | 290 |
| | old | 8.88 | 7.57 | 19.6 | 5.61 | 1.95 | 0.18 | 2.33 | 32.1 | 16.5 | 315 |
| | old | 9.45 | 10.5 | 20.1 | 6.07 | 2.27 | 0.15 | 2.75 | 32.1 | 19.3 | 328 |
| | new | 9.52 | 11.9 | 20.5 | 7.59 | 1.94 | 0.16 | 2.58 | 32.2 | 22.5 | 360 |
| | new | 9.47 | 11.5 | 20.6 | 7.94 | 1.79 | 0.29 | 3.52 | 32.3 | 21.6 | 334 |
| | new | 9.74 | 8.84 | 20.8 | 6.64 | 2.66 | 0.33 | 3.01 | 32.4 | 22.3 | 349 |
| Change in the median | | +3% | **+43%** | +3% | **+34%** | -4% | **+87%** | +17% | +1% | +18% | +11% |

| Before the rebuild | Build | Copied, p99 | Seen, p99 | The outage's share of the air | Safe before the fault, p99 |
| --- | --- | --- | --- | --- | --- |
| `ridgeback-wifi` | old | 0.68, 0.66, 0.67 | 1.61, 1.73, 1.64 | 0.55, 0.57, 0.59 | 0.36, 5.64, 0.50 |
| | new | **3.93, 4.59, 3.85** | **16.5, 25.5, 23.7** | **0.94, 0.92, 0.93** | 5.50, 3.53, 7.04 |
| `tent-is-hit` | old | 0.52, 0.46, 0.52 | 1.49, 1.46, 1.50 | 0.50, 0.50, 0.50 | 0.38, 3.60, 5.15 |
| | new | **2.47, 2.63, 3.13** | **5.03, 16.5, 7.70** | **0.77, 0.89, 0.83** | 5.60, 5.70, 2.97 |

The outage is measured for 20 s, after the drill has skipped through over 17 minutes of it. The last column is of the 10 s before the server dies. It was slow in three of the old build's runs and all six of the new one's, and we do not know why.

## After N1190's fix

This is `ca286e0f`, on another machine of the same kind. It did not take turns with 0.7.0, and was built without the web app. The rest of the method is the same.

| The rebuild | Essentials | Charts | Settled | Backlog safe | Stamped, p99 | The same with no backlog | Safe, p99 | MB on the air | Server's CPU | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ridgeback-wifi` | 11.2 | 11.0 | 22.3 | 6.80 | 2.99 | 0.22 | 3.61 | 32.4 | 23.6 | 348 |
| | 11.4 | 11.5 | 22.2 | 7.03 | 2.45 | 0.25 | 2.88 | 32.5 | 25.0 | 361 |
| | 10.3 | 9.56 | 21.5 | 6.28 | 2.20 | 0.15 | 2.73 | 32.5 | 20.2 | 337 |
| `tent-is-hit` | 9.92 | 9.59 | 20.6 | 6.93 | 2.76 | 0.17 | 3.07 | 32.5 | 21.6 | 338 |
| | 10.8 | 11.0 | 21.3 | 6.54 | 2.60 | 0.22 | 3.08 | 32.3 | 25.0 | 360 |
| | 9.50 | 9.00 | 20.7 | 6.04 | 2.37 | 0.22 | 2.58 | 32.2 | 20.8 | 296 |

| Before the rebuild | Copied, p99 | Seen, p99 | The outage's share of the air | Safe before the fault, p99 |
| --- | --- | --- | --- | --- |
| `ridgeback-wifi` | 0.87, 1.10, 1.39 | 1.75, 1.88, **2.86** | **0.69, 0.71, 0.72** | 8.13, 8.16, 2.54 |
| `tent-is-hit` | 0.78, 0.53, 0.56 | 1.66, 1.54, 1.50 | **0.64**, 0.57, 0.57 | 3.86, 4.97, 4.96 |

## Runs that gave no verdict

To find the cause, we ran 24 smaller drills of `e5b7a846` and `c17ddb1b`, as they are and with each of six suspects switched off. We allowed them two minutes, which was too little, and all were stopped before their reports.

## Other costs

These are the larger ones that each bug's file records. They were not measured again, and those files have many smaller ones.

| Kind | Cost | Fix |
| --- | --- | --- |
| Air | Signed words took 2 to 4 points more of the channel, in short outages at sites with little history. | [R30](bugs/R30-hub-withholds-a-dose.md) |
| | On a full channel, colleagues' records wait 11 to 47% longer, and copies 5 to 43% less, in a model. | [R8](bugs/R8-a-full-channel-stays-full.md) |
| | More vital signs go to a whole ward in an outage. The airtime was not measured. | [T9](bugs/T9-urgent-vitals-never-shown.md), [T10](bugs/T10-flag-of-two-sets.md) |
| | Lists of visitors take up to 8 KiB a second. | [N1082](bugs/N1082-N1083-a-visitors-opened-charts.md) |
| | A backlog is about 3% larger. | [U5](bugs/U5-stop-listed-before-its-order.md) |
| Waits | Recording a dose takes about three round trips, or 3 s if a phone does not answer. | [R4](bugs/R4-given-dose-due-around-an-outage.md) |
| | A check of a wristband can wait 3 s for the server. | [X5](bugs/X5-used-wristband-taken-unasked.md) |
| | At 180 phones, a link to a dead hub closes after 17 s and not 8. A silent crew is replaced after 6.5 s and not 2. | [R8](bugs/R8-a-full-channel-stays-full.md) |
| | A hub that steps down by mistake leaves its members with none for up to 5 s. | [N945](bugs/N945-slow-hub-jams-for-good.md) |
| | A token's first reading of a chart in 12 hours waits for a sync of the disk. | [V8](bugs/V8.md) |
| | Every page is decoded once more after the upgrade. | [U5](bugs/U5-stop-listed-before-its-order.md) |
| Room | At a full site, indexes can take a phone a quarter past its budget. | [R10](bugs/R10-false-gaps-at-a-full-site.md) |
| | A phone that is half full of records for review has about a third of its budget for history. | [N1072](bugs/N1072-N1074-N1076-dockets.md) |
| | A phone's file grows by up to a tenth of its budget. | [N838](bugs/N838-files-omit-the-snapshot.md) |
| | A mirror that gives reports needs as much disk as its server. | [Y4](bugs/Y4-mirror-report-loads-whole-history.md) |
| | Telling two writes of one id apart takes up to 8 MB of memory. | [R21](bugs/R21-one-id-for-two-writes.md) |
| Staff's work | Of drawn stories with an outage, 8.4% end under To sort, where 6.3% did. | [N570](bugs/N570-a-few-ward-stories-get-a-wrong-answer.md) |
| | Early in a rebuild, forms warn of what they could not check. | [N1160](bugs/N1160-checks-pass-in-a-rebuild.md) |
| | A site that records no receipts of blood has a hazard for each transfusion. | [X2](bugs/X2-short-label-hides-wrong-blood.md) |
| Formats | 0.7.0 cannot read new rescue files, or new segments of the access log. | [N837](bugs/N837-N841-rescue-has-its-own-rules.md), [V10](bugs/V10.md) |
