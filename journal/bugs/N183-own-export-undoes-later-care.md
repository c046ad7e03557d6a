# N183. The site's own export, imported over absent pages, made replaced records current

**Found by** an independent tester (a model).

**It showed** when a rebuild lacked old pages and the operator imported last night's export. A patient who was triaged red and later green read red, with an alert. `import` had reported plain success.

**Cause.** With no index of a page, the server does not know where an event was, and stamps it afresh. Its successors name only the old position in `seen`, and they are sealed.

**Fix.** `import` refuses such a file before it takes any of it, and says why. If the pages are lost for good, the export may be the only copy, so `--as-new` takes it as before, and each dispute is an alert.

**What was ruled out.**

- *Sealing a line at its old position.* A line lacks the link between a phone's starts, and a file may have been edited. The server would sign other bytes than a late phone or a checkpoint has for that position.
- *Noting the old position in the event.* A signed event cannot gain a field, and no form of `seen` is free to mean that: phones already write sets that overlap.

A record on the roster could give each such event its old position as a further stamp. Every reader of history, on phones too, would have to take stamps from there. That was not tried.

**Test.** `TestTheSitesOwnExportIsNotImportedOverAbsentPagesUnasked`. For what remains with the flag, `TestRecordsThatAreImportedAsNewAreStillReplaced` is expected to fail.

**Cost.** An import that 0.5.0 took now needs the flag.
