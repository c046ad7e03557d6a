# A9. After one photo, a phone's `seen` ended at it

**Found by** an independent tester (a model).

**It showed** as a triage and a discharge that replaced nothing.

**Cause.** A photo's keeper deleted its index with its body, which broke the stretch that its writes name. A stretch also had to begin where a page does. So a phone with an age limit, or one that had forgotten the first part of a page, named nothing of that term.

**Fix.** The index stays until the page comes. A stretch may begin at a part of a page, or after bodies that were dropped. A hole in the tail is sent again (A7).

**What failed.** The first version looked for a part only in the page where a stretch begins. The simulator's new demand on `seen` caught that: a scrap or a photo just before a page hid all the later ones (story `stretch-that-begins-mid-page`).

**Test.** `TestAPhotosKeeperStillSeesWhatFollowsIt`, `TestAPhoneWithAnAgeLimitSeesTheRestOfThePage`, `TestAPhoneThatHasForgottenOnePartOfAPageSeesTheOther`.

**Cost.** A few hundred bytes for each photo of the open page. Writes that are stored already keep the `seen` that they have.
