# K30. A long mission took the server past 1 GiB

**Found by** the project's own records. **The known cause is fixed, and has a test. The full size has been run once, with few of its photos coming back.**

It took 1.7 GB at six weeks with photos. F2 and F3 found that finished pages of photos never left memory, and bounded them by bytes.

**Test.** `TestALongMissionWithPhotosDoesNotStayInMemory` measures a whole server's live memory, apart from its disk. It has 61 MiB after 120 MiB of photos, and had 59 after 360. With that bound taken out it has 113 after 120.

**Measured** by the drill, as the peak of the server that rebuilds. Each is one run on a busy machine, with seed 7262, and all passed.

| `bench/mission.py --days 42 --phones 36 --shifts --spare-all --scale 4`, and | 0.5.0 | Now |
| --- | --- | --- |
| `--photos 60 --turnover`: 843,000 writes, photos of 75 kB | 216 MiB | 239 MiB |
| `--photos 30 --mb 128`, with `kb` set to 300: 378 MB of photos | 548 MiB | 459 MiB |

These have a twentieth of a full site's writes, and 0.5.0 does not pass 1 GiB in them either. So they show no regression, and cannot show that the full mission now fits.

**The full size** passed with seed 7213: 42 days, 16.8 million writes, 437 phones in all, and 300 photos a day of 300 kB. It took 64 minutes on six busy cores, and 24 GB of disk. The blank server's peak was 744 MiB.
Only 17 phones met it, and 12,000 entries were listed as missing, which is about the number of photos. So the run does not show the peak when every photo comes back.

**Earlier runs.** The full drill, with seed 7213, took 17 GB of disk by its twentieth day, so it needs about 25 GB and half as much again for its export. It was stopped, and so was one of twelve phones
with the same writes and photos a day. Their folders were run as real processes on loopback, on a busy machine. Nothing judged these runs.

| Site | Started on its own disk | A blank server |
| --- | --- | --- |
| 8.1 million events and 20 days of photos; 40 of 180 phones, which had few of the photos | 188 MiB, and 368 with an export | 584 and 607 MiB |
| 12.3 million and 31 days; all 12 phones, of 150 MB. Stopped with every page and about half of the photos back. | 208 MiB | 684 MiB |

A straight line through those gives about 800 MiB at the full 16.8 million. In a heap profile of the first, about half of the live memory at the peak was pages being decoded, and was freed at the end.

**The disk grew instead (N295).** In the second run the file cache held at 11 GB, beside a store of 1.6 GB, while photos came at about 30 a second. There were 3,501 files for 752 pages.

**The test failed once,** with 81 MiB, on a busy machine. It collected only once before each reading, which leaves pooled buffers to be counted as the server's. That is the likely cause. A second collection hid those buffers, which are real memory, so the test now runs on one core and counts them again. It reads 47 MiB of the 80 allowed.
