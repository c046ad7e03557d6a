# D16: the board lacked a patient whose new ward had lost its last phone

- **Found by:** an independent tester (a model). The unreadable board was found by reading.
- **How it showed:** The server had the patient back on ward A's board, and ward A's app did not, with no warning. On a phone of no ward, an unreadable stored board stayed empty.
- **Cause:** Each thing that a fold goes by had its own way of being noticed. A change of wards refolded only the lines that were there, and a lost board only if the phone had a ward.
- **Fix:** The board stores a hash of them all: its ward, the wards with phones, the void positions, the zone and the drug classes. If that differs, every chart is folded again.
- **Tests:** `TestAPatientComesBackToTheBoardWhenTheirNewWardLosesItsLastPhone`, `TestAnUnreadableBoardIsFoldedAgainOnAPhoneOfNoWard`.
- **Cost:** One fold of every chart at each such change, and at the first start of this release.
