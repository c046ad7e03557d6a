# N1011. An import that was run again reordered history

**Found by** an independent tester (a model). 0.7.0 has it too. **Fixed.**

**It showed** when the server died in an import, a replacement took one note, and the import was run again. It exited 0, with 3,050 to 5,276 of 24,021 records out of order.

**Cause.** The rest of a file is fitted in after the last record that is here. Only entries with bodies were read, and a cut import leaves thousands with only an index. The rest was listed before those.

**A second route,** found while fixing it: the phones with the end of the first try are away. The rest was listed before the dead term's next position, which later proved to be taken.

**Fix.** Entries with no body count. A record that follows all of those here goes before the next position that is known to be stamped, and so after anything more of the dead term.

**Tests.** `api/import_cut_test.go` has both routes. Each failed before.

**Cost.** An import reads the pages that have holes once more.

**Still open.** Staff write during the first try, and the only phones with its later part are away during the second. Nothing here then shows that it went on past their writes, and six notes are listed 1, 2, 5, 6, 3, 4.
`TestAnImportThatIsRunAgainKeepsItsOrderWhenStaffWroteDuringTheFirstTry` is expected to fail.

To list the rest after those writes would mend this case. But the second try has the same evidence when the first went no further, and an old record would then follow one that staff had written since. That was not built.

**Ended** in 0.9.0. Imported entries [keep their positions](../entries-keep-their-positions.md), so a second try has nothing to place. That test is an ordinary one now. A site that 0.8.0 had begun to import into still places records as above.
