# K30. A long mission takes the server past 1 GiB

**Found by** the project's own records. **Open, and not run again.**

It took 1.7 GB at six weeks with photos. F2 and F3 found that finished pages of photos never left memory, which is a likely part of that, and mended it. Nobody has repeated the drill, which is `bench/mission.py` with photos, so the figure stands. There is no test.
