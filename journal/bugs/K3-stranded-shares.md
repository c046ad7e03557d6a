# K3. A page's shares could be stranded

**Found by** the simulator.

**It showed** as a page that did not decode, when two phones had its essentials under two seals.

**Cause.** Other bodies can be stored only with the essentials of their own seal. Once the server had any essentials, it looked for the right ones only in shares.

**Fix.** While a block is stranded, each phone with a plain copy of those essentials is asked for it once.

**Test.** `TestSharesFindTheirOwnEssentialsOnAnotherPhone`.

**Cost.** One request to each such phone, for a stranded page only.
