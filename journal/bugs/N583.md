# N583: a standby that took over had a gap that nothing could fill

Fixed. `TestNoGapIsShownEvenForAMomentOnceEveryPhoneIsHeard` failed at one of its 160 power cuts, after a change elsewhere had moved its timing.

In a rebuild, a mirror is sent live writes at once, and a backlog only at its next sync. Here both servers lost power in between, and the leader's disk was lost. The mirror had positions 245 to 252, and
no phone had stored the index of 203 to 244. Their authors sent those writes again, so none was lost. But nothing tied them to the old positions, and the site said `gaps` for good.

Phones are never shown a position without the index of the unnamed ones before it. Mirrors had been left out of that rule, and now are not.
