# N422. Records stayed missing behind a part of their page that could not be decoded

**Found by** the simulator, seed 97002980. **Fixed.**

**It showed** after the loss of a server and three of six phones. Three records were listed as missing for good, though two connected phones had enough symbols of them.

**Cause.** Their page had been sealed in parts. A phone gave a plain index of those three under another seal, so their essentials seemed to be there. But a part's other bodies can be read only with the index of its own seal, so those were *stranded*. The server sought a stranded part's essentials only once the page needed no others, and then only the first such part's. One part had too few symbols left, so that time never came.

**Fix.** The essentials of every stranded part are sought together with whatever else the page needs. Nothing changes for a page with no stranded part.

**Test.** The story `stranded-parts-behind-a-lost-one`.

**Cost.** Where a stranded part is past decoding, the rest of its page's essentials may come later in a rebuild, with the other spare symbols.
