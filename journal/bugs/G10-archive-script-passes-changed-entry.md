# G10. `check-archive.py` passed an entry that `verify` refused

**Found by** an independent tester (a model).

**It showed** with another patient's `key` added at an entry's top level, and `"essential":"true"` for `false`.

**Cause.** One list of members served for the entry and its entities, and values were read loosely. An id could be spelt in other ways too.

**Fix.** The line, up to its body, must have exactly the form that a server writes.

**Test.** Three more edits in `TestAnyOneEventRemovedEditedDoubledOrSwappedIsNamed`, for both checkers.

**Cost.** None.
