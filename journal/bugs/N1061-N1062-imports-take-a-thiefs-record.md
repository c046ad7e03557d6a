# N1061 and N1062: two more ways to import a thief's record

**Found by** an independent tester (a model). **Fixed.** Both are other routes to N1012, and 0.7.0 has them too. A false death took the patient off the board, with no flag.

| Id | Route | Cause |
| --- | --- | --- |
| N1061 | The stolen machine is a standby or spare that the site never saw lead. | Whether a file had heard of a revocation was judged by void positions, and such a machine has none. |
| N1062 | The file that had not heard is imported first. | The later file flagged only the ids that it named, and its phones had never seen the record. |

**Fix.** A file names the revocations themselves. `roster/suspect.go` compares files in both directions: a void position is doubted, and so is a term that only a file which had not heard knows of.
A new line there is held. One that is here already is flagged, unless the knowing file has it as an ordinary line (`rescue/hindsight.go`).

**Designs that were dropped, on paper.**

| Design | What would go wrong |
| --- | --- |
| Flag every term that the later file lacks, if it brings new void positions. | Void positions grow as a thief's terms come to light. An old phone's file could then flag months of sound records. |
| Name the revoked servers' keys. | A change of kit revokes servers that nobody has seen yet, so that list grows too. |
| Take a file that names no revocation for one that had not heard. | No file of 0.7.0 names any. So each revocation also gives the next position that was stamped, and a file with that position had heard. |

**Tests.** `api/import_revoked_test.go`: the two that were expected to fail, and a table of orders of files, over half of which must flag nothing. The hand-written files in `import_keptout_test.go` gained the new field.

**Cost.** Up to 4 kB on an export's first line. An import that has something to flag reads the history once more. A sound server's term that only the unaware phones knew is reviewed too, since nothing tells it from a thief's.

**Left,** with an expected-to-fail test in `api/import_known_test.go`. No fix was tried. An export passes on a former site's void positions, and not its revocations or terms. So a third site does not doubt a thief's unseen term unless it is also given a knowing file of the first site.
`except` words a flagged record as a revoked phone's or token's, even where it was a server's.

**Ended** in 0.9.0. A site that [continues another](../entries-keep-their-positions.md) has its terms, so its export can pass on its revocations too. `TestAThirdSiteDoubtsATermThatTheFirstSitesRevokersNeverSaw` is an ordinary test now.
