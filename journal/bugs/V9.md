# V9: a part of the access log vanished unmarked

**Found by** an independent tester (a model), on 0.7.0.

**How it showed.** After a rebuild without the six phones that had a term's log, that part was gone, with `missing` 0. R38 had the same of the newest part.

**Cause.** Only the holders of a block knew that it existed.

**Fix.** The roster, which every phone has, notes each block as it begins (key 244). A term's opening says where the log of that disk's last term ended. A term with no such word counts as cut short,
and `access` gives the time from its server's last known entry to the next opening. An entry that its own disk has damaged counts as missing too.

| Option | Why it was not chosen |
| --- | --- |
| A mark in the next term's log | It can be lost in the same way. |
| Tell every phone the count as it grows | A message and a write on each phone, every few minutes. The roster takes about 8 records a day at the largest site. |
| Add one to `missing` for each lost server | It would never clear, and says nothing of when. |

**Test.** `TestAPartOfTheAccessLogWhosePhonesAreAllGoneIsMissing`.

**Cost and limits.** `missing` is a lower bound. Each term of 0.7.0 or before counts as cut, as it was. A takeover's cut stays until the earlier server leads again.
A backup that is taken in a term, and restored, calls that term ended; only a phone with a later entry shows otherwise.
