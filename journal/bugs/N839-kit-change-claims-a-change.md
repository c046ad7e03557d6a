# N839: `kit change` claimed a change when it was given the kit in force

**Found by** an independent tester (a model). 0.7.0 has it too.

**How it showed.** The operator typed the first change's command again, for a second theft. It said "The kit is changed", and the stolen copy still worked.

**Cause.** An existing file means "finish that change", and the same advice followed whether or not there was anything to finish.

**Fix.** It says that nothing was changed, that every copy still works, and how to replace the kit. It still exits 0, since the help tells operators to run an interrupted change again, and the server may have finished it.

**Test.** `TestNamingTheKitInForceIsNotCalledAChange`.
