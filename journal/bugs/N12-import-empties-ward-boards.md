# N12. `import` took patients off their wards' boards

**Found by** an independent tester (a model).

**It showed** after a move to a new site: patients who had been registered with no ward were on no ward's board.

**Cause.** Such a patient is in the ward of the phone that wrote first. An export did not say what that was, and the new roster does not have the phone.

**Fix.** A line has `author_ward`, and `import` puts the former phones' wards on the roster before their events.

**Options that lost.** Writing a move for each patient would invent records. Showing a patient with no ward on every board would give every phone every chart.

**Test.** `TestAnImportedPatientStaysInTheWardOfWhoeverRegisteredThem`.

**Cost.** About 20 bytes a line, in exports and the feed, and roster key 61. A file that an earlier release wrote does not have the wards: export again with this one, and import that. A phone of an earlier release does not know the key.
