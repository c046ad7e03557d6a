# K30. A long mission took the server past 1 GiB

**Found by** the project's own records. **The known cause is fixed, and has a test. The full size has not been run again.**

It took 1.7 GB at six weeks with photos. F2 and F3 found that finished pages of photos never left memory, and bounded them by bytes.

**Test.** `TestALongMissionWithPhotosDoesNotStayInMemory` measures a whole server's live memory, apart from its disk. It has 61 MiB after 120 MiB of photos, and had 59 after 360. With that bound taken out it has 113 after 120.

**Measured** by the drill, as the peak of the server that rebuilds. Each is one run on a busy machine, with seed 7262, and all passed.

| `bench/mission.py --days 42 --phones 36 --shifts --spare-all --scale 4`, and | 0.5.0 | Now |
| --- | --- | --- |
| `--photos 60 --turnover`: 843,000 writes, photos of 75 kB | 216 MiB | 239 MiB |
| `--photos 30 --mb 128`, with `kb` set to 300: 378 MB of photos | 548 MiB | 459 MiB |

These have a twentieth of a full site's writes, and 0.5.0 does not pass 1 GiB in them either. So they show no regression, and cannot show that the full mission now fits. That drill needs over 16 GB of disk.
