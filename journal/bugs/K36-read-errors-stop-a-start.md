# K36. A file that gave read errors stopped a server or a phone from starting

**Found in** the project's own records. **Ending:** fixed.

**Cause.** An owner demanded every byte, since treating a read error as damage would delete what may be sound. So one bad sector stopped care, until someone moved away the whole file.

**Fix.** After five seconds the owner reads around the bad sectors and starts. It never writes to that file or removes it, and deletes no key for its sake, so a later start that can read it has everything back. What can be read is copied out. A phone tells the site that it may have writes which it cannot read, will not erase itself, and numbers new writes far from any that are hidden.

It still stops if the folder has gone, if it is not allowed to read, or if both copies of a phone's identity are in the bad part. A USB copy shows `failing`, as before.

**Tests.** `TestAnOwnerStartsWithoutAFileThatCannotBeReadAndLosesNoneOfIt` and two beside it; `TestAServerStartsThoughAFileGivesReadErrors`; `TestAPhoneStartsThoughAFileGivesReadErrorsAndLosesNoWriteInIt`. They put a folder in the file's place. No real bad sector was tried. `TestANewWriteDoesNotReplaceOneThatCannotBeRead` holds the numbering.

**Cost.** Until the file is moved away, each start takes five seconds more, ten on a phone, and a phone's purge cannot clear it. K8 applies to a hidden record as to a destroyed one.
