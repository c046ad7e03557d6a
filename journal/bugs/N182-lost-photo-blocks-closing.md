# N182. One written-off photo kept every phone from erasing itself at the close

**Found by** an independent tester (a model).

**It showed** after a rebuild from two phones, which lacked one photo. It was written off, and after two closings both phones still had their records.

**Cause.** A share of the photo's page spans the photo's position, so it counted as a share of something lost that the server had yet to take. The server had that page, and never asked for its symbols.

**Fix.** None of its own. The closing had meanwhile been changed to ask a phone for every symbol at a written-off position that the server lacks (`core/server/scraps.go`), and the tester's script passes since.

**Test.** `TestAWrittenOffPhotoKeepsNoPhoneFromErasingItself`, which fails if shares at written-off positions are counted as they were.
