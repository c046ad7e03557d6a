# G1. In a rebuild, a USB copy said `current` with none of the allergies that the server had

**Found by** an independent tester (a model).

**It showed** with a new stick and a slow link to the phones: `current`, a fresh `as_of`, and 0 bytes.

**Cause.** Pages of which only the essentials had come were held back from mirrors while the server fetched, and each sync still ended by saying that the mirror had everything as of now.

**Fix.** Those pages are sent in a rebuild too.

**Not chosen.** Saying `behind` until the rebuild ends. That is true, but leaves the stick without the allergies for as long as a second loss is likeliest.

**Test.** `TestAMirrorThatHasSyncedInARebuildHasTheEssentialsThatWereBack`.

**Cost.** A stick or a spare that syncs during a rebuild is sent each page's index and essentials twice.
