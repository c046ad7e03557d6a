# N1072 to N1076: what the fixes of N790, N924 and N1002 left

**Found by** an independent tester (a model), on the real programs.

| Id | How it showed |
| --- | --- |
| N1072 | An import with much for review never ended. It, N1074 and N1076 are [fixed](N1072-N1074-N1076-dockets.md). |
| N1073, [since fixed](N1073-newer-backup-lists-lost-write-last.md) | In an outage a phone is restored from an old backup, writes, and is restored from a newer one. Holders bring that write, and it is listed after the phone's later ones. |
| N1074 | A revoked phone keeps its dockets, readable, even once their records are accepted and safe. It came of N790's fix. |
| N1075 | In each of two outages a dose names an order with a mistyped counter. After the second, the doctor's new writes are listed before records that were long safe. |
| N1076 | A docket's three keepers are lost with the server. The spare has the records, copies them to no other phone, and does not warn. |
