# M3: an open restricted note outstayed its reader

**Found by** an independent tester (a model), on 0.7.0.

**How it showed.** The browser's Print put an open note on paper. The note stayed open after Back, and after its reader was removed. A reader who was typed and not pressed was left out of a new note.

**Cause.** Only the lock closed the dialog, and the print styles did not know of it. The form threw its search box away.

**Fix.** The dialog and the draft are marked `restricted`, which is never printed. Any change of screen or of carer closes it. A whole name in the box counts as pressed. Part of one is asked about, since it may be the wrong person's.

**Test.** "a restricted note keeps a typed reader…" in `web/test/roles.test.js`.

**Cost.** Pressing a name empties the search box.
