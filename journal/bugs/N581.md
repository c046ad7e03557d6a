# N581: a large site of full phones rebuilt slowly, and had positions that nobody could name

Open. Seen once, in `ten-times` with 16 MB budgets and no native phones, on a heavily loaded machine. The run was stopped before it was judged, and 0.6.0 was not run beside it. The next run ended `whole`.

The waiting writes came in at about 3,500 a second, and took 200 s. The server ended in `gaps` with all 2,000 phones heard: 1,324 positions of the dead server's term had an index on no phone.

**Likely cause,** from reading only. A full keeper prunes an index before it acknowledges it. Naming then makes no progress, so each wave of outboxes waits out `namingPatience`.
The server still counts that index as given, and shows the keeper later positions.

**Not tried.** Sending indexes only to keepers that have room, or having a phone keep an unnamed index beyond its budget.
