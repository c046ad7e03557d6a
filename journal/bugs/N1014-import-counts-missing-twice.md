# N1014: an import that stopped partway counted the missing records twice

**Found by** an independent tester (a model). It came of U6's fix. A site went from `whole` to `gaps`, with 341,416 missing of 280,020 ever written.

**Cause.** A record that `import --as-new` takes out of a written-off page has a new stamp. The hole after it then seemed to come after every absent page, and so to be in none.

**Fix.** A hole is placed by where its neighbour was first stamped.

**Test.** `TestARecordThatIsImportedOutOfAnAbsentPageShowsNoHoleAfterIt`.

**Cost.** At a site that has both absent pages and imported records, two entries are read once for each hole.
