# Copied writes of over a day old could not be rescued

**Found by** the project's own records.

It has the cause, the fix and the test of [Q11](Q11-rescue-lacks-writes-on-holders.md): old copies and a holder's new ones are locked by one function. What 0.7.0 had locked already still needs the kit.
