# `phone run` died when the reader of its output went

**Found by** an independent tester (a model).

**Cause.** Go ends a program that writes to a broken standard output or error. `serve` died in the same way when the reader of its log went.

**Fix.** Both ignore SIGPIPE. Commands that only print still end with their reader.

**Test.** `TestAServerAndAPhoneOutliveTheReadersOfTheirOutput`.

**Cost.** None.
