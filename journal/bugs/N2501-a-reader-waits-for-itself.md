# N2501. A reader of a page that was held twice waited for ever

**Found by** a soak with pictures, in which seed 7312590 never ended. No release has it.

**Cause.** Pages that leave out a picture had just been allowed to stay sealed. Such a page still lacks a body once it is held, so a second item with its seal was postponed on top of the first. A reader then took the readers' one workspace to decode the second, and needed it again for the first. On a server, every later reader of a sealed page would have waited too.

**Fix.** A page that is held already is not postponed again. A job takes in the second item, with a workspace of its own.

**Test.** `TestAHeldPageThatIsFetchedAgainCanBeRead`.
