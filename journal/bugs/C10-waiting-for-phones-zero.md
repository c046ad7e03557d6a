# C10. `waiting_for_phones` was 0 while photos needed more phones

**Found by** an independent tester (a model).

**It showed** after a rebuild with photos in the page that was being filled.

**Cause.** The photos were also wanted as ordinary bodies, of which no phone had shares. That shortfall of no phones sorted first.

**Fix.** A shortfall is listed only if some phone has shown a share of its layer.

**Test.** `TestThePhonesThatPhotosWaitForAreCounted`.

**Cost.** None.
