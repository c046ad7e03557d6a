# N4502. At a full site, the loss of the largest ward loses saved writes (open)

**Found by** an independent tester (a model).

**It shows** when the phones are nearly full and one ward has two thirds of them. Losing the server and that ward lost 1,454 to 63,027 saved writes in three runs. With even wards, or up to 79% full, none was lost. `status` gives the number beforehand.

**Cause,** by reading. Plain copies are released once a page's shares are thick. That counts phones and not wards, and each share shrinks as the site fills.

**Not fixed.** No fix has been tried. To outlive any ward, the other wards' phones must hold the whole history between them. A site whose largest ward has two thirds of the phones would then stop saving at a third of all the room. That is a choice between two losses, and needs a new rule for the shares.

**Test.** `TestSavedWritesOutliveTheLargestWardOfAFullSite` is expected to fail.
