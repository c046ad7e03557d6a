# N4358. The drill's verdict left out a server that passed its memory

**Found by** the drill `six-weeks-grown`, at full size. Its server took 1,123 MiB of 1,024, and only a note above the verdict said so.

**Fix.** It is among the misses, so the verdict names it, and `--strict` fails on it.

**Test.** A row of the table in `missed_test.go`.
