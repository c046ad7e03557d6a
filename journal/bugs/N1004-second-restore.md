# N1004: a phone that was restored twice had its lost writes listed out of order

**Found by** an independent tester (a model). Writes 0, 1, 2, 3 were listed as 0, 2, 1, 3.

**Cause.** Both lost boots were noted as going before the newest, and so went in the order of their random ids.

**Fix.** A lost write goes before the later boot that is listed first, and not the one that was stamped first. Its note also names the last lost write before it, if that has come. See [N924](N924-lost-boots-listed-last.md), which has the test.
