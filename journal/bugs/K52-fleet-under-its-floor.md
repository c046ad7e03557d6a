# K52. A fleet's rebuild ended under its floor

**Found by** the project's own records. **No fault.**

The floor, 19.1 s, is 47.7 MB of `xz` at 20 Mbit/s. A drill of the same site fetches 29.1 MB, and sends 5.7 MB down. On a radio both share one channel, with a wait for each turn, and that comes to about 19 s. The fleet's link had 20 Mbit/s each way, so its least is 11.6 s, after 1.1 s to open a term. It took 13.8.

The fleet itself was not run again, and its report has no count of bytes. The manual now gives this sum.
