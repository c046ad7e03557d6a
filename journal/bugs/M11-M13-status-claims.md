# M11 to M13. `status`, the console and a partial export said more than they knew

**Found by** independent testers (models). **Fixed.** M11's three are changes of wording, and have no test.

| It showed | Cause | Fix |
| --- | --- | --- |
| M11: a replacement that had heard two phones said that a rebuild would undo finished acts. | It cannot tell those from acts that only these phones have. | It says that they are not yet known to be on three phones. Leaving them out would call an unsafe revocation safe. |
| M11: "Last contact" differed between screens. | One screen shows the later of a contact and a record. | Its heading says so. |
| M11: "Any 1 of these 12 phones can rebuild everything" held for 871 records of 10,839. | The limit of promise 8 was only in small print. | It is in the sentence. |
| M12: after each new term, all was `unsafe` and `thin` for a second. | A census from before the phones had reported stood until the next. | It is taken again once they have. An early one never counts as `unsafe`, nor as `thin` in a term's first 3 s. |
| M12: `status` never warned of a wrong clock. | Only the console compared clocks, with its browser's. | The server warns if the phones outvote it by five minutes, or it is that far behind the site's founding. |
| M13: a partial export of a damaged folder read like a sound one's. | Only `status` and `verify` list damage, and a lost end leaves no gap. | A stopped folder's standing has an exception for damage, so every command and archive carries it. |

**Tests.** `TestARestartCallsNothingUnsafeOrThinWhileItsPhonesAnswer`, `TestAnOldSiteThatRestartsIn1970ServesACurrentCertificate` and `TestAStoppedFolderSaysThatItIsDamaged`.
