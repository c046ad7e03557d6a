# Q7. After an unfinished change, the kit in force got nothing from holders

**Found by** an independent tester (a model).

**It showed** as 0 of 51 saved records on a replacement.

**Cause.** Holders' copies and the access log were encrypted for the new kit as soon as the server had restarted with it.

**Fix.** They use the keys of the kit in force, and every key still decrypts. See [the design](../locks-and-dealing.md).

**Test.** `TestAStandbyRebuildsFromHoldersAfterAnUnfinishedChangeOfKit`. The simulator had one dealer for all kits, which hid this; it now has one for each.

**Cost.** Copies that 0.7.0 made in that state open only with the new kit, so such a site must finish the change with it.
