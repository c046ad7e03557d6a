# N426. Phones hang up on a run that was sealed in a term whose opening is lost

**Found by** the simulator, seed 92022562. **Fixed.**

**It shows** as phones that lose their connections: 19 of them in this story, and one twice running. The story stops there, so it is not known how long that goes on.

**Cause.** A server sealed the short last page of one term during the next. That next term's opening then rotted on the server, and no phone had it. The server still sends the run out as a copy, and a phone cannot check its seal. Syncs and remnants ask whether both a run's term and its signer's are opened, but the making of copies asks only about the first.

**Fix.** A server lists such runs when it starts. After the first phone's report it signs again those whose signer is still unknown (`repair/lostsigners.go`). Only the signature changes, so pages, slices and large bodies are all mended alike.

**Options that lost.** To hold the run back would leave its entries unsafe for good. To sign at each place that sends a stored run would miss the shares, which would count as safe and decode to a seal that no replacement accepts.

**Cost.** The shares of such a page are made again.

**Tests.** `TestRunsThatWereSealedInALostTermAreSignedAgain`, which also rebuilds from the new copies, and the story `new-phone-refuses-a-seal`.
