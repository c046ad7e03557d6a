# S52. A server that was lost in its roll call took all its access log

**Found by** an independent tester (a model).

**How it showed.** A replacement with four phones of nine gave an export, and was lost 40 s later. The entry never came back. The same tester saw that a healed cut was called a lost server, that a referral's code stayed on the screen for the next carer, and that `phone export` opens restricted notes with no entry.

**Cause.** Nothing of the log was sent while the state was `rebuilding`. A leader that became the spare never said where its log ended, and kept its last second of entries until it led again. The referral's screen did not follow the carer.

**Fix.** In a rebuild the open term's newest block goes to its six phones as usual, and only the rest waits. A server that becomes a spare hands over its last entries, and then a mark that says where its log ended. That mark is an entry of the log, so no message or roster record changed. A change of carer takes the code and the file away, and the next carer makes their own.

**No fix is possible** for `phone export`. It is the way back when the server and every kit are lost, so there is no log to write to, and notes that it left locked would be lost for good. Whoever holds those phones has the keys in any case. The guide said that only `export --reason` opens notes, and now names this too.

**Tests.** `TestAServerThatIsLostInItsRollCallLeavesItsAccessLog`, `TestALeaderThatComesBackAsTheSpareLeavesNoCutInTheAccessLog`, and `referral.test.js`.
