# N4253. No server can load a closing's files, and only the archive is read back (open)

**Found by** the project's own records.

**It shows** once a mission is closed and its servers are wiped. Every record is in the archive, in plain JSON that the server has checked, but `import` refuses that file. The list of patients and the FHIR files are not read back, and the access log is in none of them.

**Why it is open.** An archive has entries alone. An export also says which records are flagged, which positions are void or missing, and each phone's ward, and those come from the roster. An import without them would give a thief's flagged record as sound, and put patients in no ward. So it takes a new form of archive, and a reader for it, and the other files need checks of their own in the console.

**Meanwhile** the guide has the operator save an export too. It has an end mark, and `import` takes it.

**Test.** `TestAnArchiveCanBeImported`, which is expected to fail.
