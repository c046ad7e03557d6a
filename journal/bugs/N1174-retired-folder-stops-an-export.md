# N1174: one retired phone's folder stopped `phone export phones/*`

**Found by** an independent tester (a model), who saw it in 0.7.0 too. `--partial` did not help.

**Cause.** A retired command-line phone leaves an empty folder, and a retired app leaves a new store that has joined no site. Both were errors.

**Fix.** Both are passed over, and named. A disk that is not mounted looks the same, but its phone is then listed among those that were not given.
It is still an error to name only such folders, a missing path, or a folder with something else in it. A phone that has lost its identity is still read.

**Test.** `TestTheFolderOfAPhoneThatHasErasedItselfIsNamedAndPassedOver`. Both kinds of folder were also tried with the real programs, before and after.

**Cost.** None.
