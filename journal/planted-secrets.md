# Searching for planted secrets

**The problem.** V1, V4 and V7 were each one file that nobody had thought to encrypt. A test of each fix would not find the next.

**What was built.** `e2e/planted_linux_test.go` runs the commands, whole and cut short, and searches every file all the while. That includes files that are open and removed. It fails if a new top-level command is neither played nor excused.
`web/test/planted.test.js` types on the app's tabs, each of a chart's forms and the console's pages, and searches the browser's profile. Neither finds anything today. On 0.7.0's program they find V1 and V4.

**What failed.** The first three versions of the commands' test passed on 0.7.0 too, with 1, 5,000 and 20,000 records. The rehearsal ended before the search saw its store. A frozen phone now holds it open.
The browser's test needs no fixed wait: it types a decoy into a box that the browser may remember, and searches once that has reached the disk.

**What they cannot see.** Text that is only compressed, free space, swap, and Android's files.
