# Puts in order

## The problem

While looking for a passing `gaps` after a site-wide power cut, we found one that never passed. In the simulator, with every
phone heard and every write in the history, the site stayed in `gaps` in 6 of 120 cuts.

The store promised only that a crash keeps *some subset* of the unsynced puts. So a server could keep a commit and lose the
one before it, and a phone could keep a run and lose the index that had been sent ahead of it. The survivor proves that the earlier positions exist.
Nothing names them, so the resent writes get new positions, and the holes are listed for ever.

The real store did this on purpose. After a flaw in the unsynced end of the log, it salvaged the whole puts that followed, in case
the manifest was stale and they had been confirmed. The simulator saw the holes, and passed them: they were honestly listed.
It did not ask that a site which has lost nothing ends `whole`. `powercut_test.go` now does.

## Options

| Option | Verdict |
| --- | --- |
| At a start, drop a server's runs that follow a hole | The hole may be damage, and then those were confirmed. It does nothing for phones. |
| Stop salvaging | With a stale manifest, one bad bit would take every confirmed write after it. |
| A flag in the header of each write's first record | An older program would read it as noise, and clear those records away. It needs a new format. |
| **Stop salvaging, and start each write with a divider** | Chosen. A divider proves that all before it was synced. It is a tombstone that overrules nothing, so the format stays. |

With it, 0 of the 120 cuts leave a gap. It costs 30 bytes for each write, which compaction frees.

Damage under a stale manifest is now reported as damage, unless it is in the very last write. There it costs the rest of that write, where it used to
cost one record. That takes a power cut and a bad bit together, in the same few kilobytes.

A folder with neither a manifest nor a divider may be 0.3.0's, so it is still salvaged the old way.
