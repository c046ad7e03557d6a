# X20. The Summary leaves removed packs in

**Found by** an independent tester (a model). After Done, it still said "packs left in: 2", and nothing more. So did the handover sheet.

**Cause.** Papers gave the operation's note, and no record that closes a task.

**Fix.** Both list the packs and tourniquets that came off, with their times, after the operations. That includes those removed at a referring site. Rewording the note was rejected: it is the surgeon's own, and was true.

**Test.** `charts.test.js`.
