# S52. A server that is lost in its roll call takes all its access log

**Found by** an independent tester (a model).

**How it shows.** A replacement with four phones of nine gave an export, and was lost 40 s later. The entry never came back, though `cuts` covers that time. The same tester saw that a healed cut is called a lost server, that `phone export` opens restricted notes with no entry, and that a referral's code stays on the screen for the next carer.

**Cause.** `tendAccessLog` sends nothing while the state is `rebuilding`, even when the air is idle. A leader that hands over never says where its log ended.

**Fix.** None yet.

**Test.** `TestAServerThatIsLostInItsRollCallLeavesItsAccessLog` shows the first, and is expected to fail.
