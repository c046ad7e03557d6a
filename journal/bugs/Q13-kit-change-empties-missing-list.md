# A change of kit emptied the list of patients who lack records

**Found by** an independent tester (a model).

**How it showed.** `missing` named ten patients before the change, and none after it.

**Cause.** Counts and snapshots are locked with a key that changes with the kit. A server was given the earlier kits' keys for everything else, but not this one. It then deleted the counts that it could not open.

**Fix.** A server tries every kit's key, and leaves in its store what it cannot open. The same mistake ran the other way too: in an unfinished change it locked new parts for the new kit, though a replacement would be made with the old one. It now locks for the kit in force.

**Test.** `TestAChangeOfKitKeepsWhatIsKnownOfLostPages`.

**Cost.** None. Counts that 0.7.0 deleted are gone.
