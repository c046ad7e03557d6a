# N2150. A write that was sent again could be taken for a clone's

**Found by** a judge that was written for [sealed pages](../sealed-pages.md). It was in 0.8.0 too, for the seconds in which a page was held and not yet decoded. **Fixed.**

**Cause.** A write with a known id is compared with its entry by a sum of the contents, and a page's sums are kept under the name of its newest file. A page that had only its essentials was summed without its other bodies.
Once those were called held, it still had the same file, so the old sums were used. An honest write then differed from its own entry.

**Fix.** Such a page's sums go under the name of the file that its bodies will have.

**Test.** `TestAWriteIsComparedWithItsBodyThoughThatIsNotYetDecoded` fails without it.
