# S31. One phone was listed as two

**Found by** an independent tester (a model), on 0.8.0, in two ways. **Fixed.**

**A print dialog and a second tab.** The dialog blocked the first tab's page, which is what stops a displaced engine. That engine dialled again with its old boots, the server was sure of two devices, and the site waited for one that did not exist.
The engine now reads the store's owner before it dials. `TestAStoreKnowsThatItHasBeenTakenOverWithoutWriting` checks that read; the dialog needs a desktop browser, and was tried only with the tester's script.

**Restarts after a full disk.** A server heard a boot that the phone had no room to mark as heard. Eight starts later that boot had left the phone's list, so the phone passed for a restored backup. A handshake that is cut does the same.
The phone now keeps the boots since its last known welcome, up to 48, which is what fits in a vital record. `TestAnyBootThatAServerMayHaveHeardStaysListed` shows it.

**Cost.** One read for each dial, and up to 360 bytes in the first handshake after many starts. More starts than that were [N3753](N3753-many-starts-after-a-full-disk.md).
