# K26. The outside check seemed to stop among dying servers

**Found by** the project's own records. **Explained; no fault of the product's was found.** What misled us is fixed.

**It showed** on 66c024a with seed 50, as a run whose last line was "long backlogs meet one dying server after another", and whose servers and phones had all ended. Its machine was ended before any verdict.

**Cause.** That commit's check and program were run again with that seed. In that act's third round the seed draws "every phone killed at once", with the server destroyed. The check then reads every phone's disk, alone and without each two: 45 exports of the whole history.
For 65 s, on 32 cores, there was no server, no running phone and no output. That is just what was seen. The act then came to its end, and did so again when it was repeated. The judge was not run.

The first run's folder is gone, so this cannot be proved of it. Our guess at the time, that the act had failed, rested only on the missing processes.

**Fix.** The check says when it is reading the disks. When a story cannot go on, it prints why at once, and not after the verdict.

**Test.** None: there is no fault to show.

**Cost.** None.
