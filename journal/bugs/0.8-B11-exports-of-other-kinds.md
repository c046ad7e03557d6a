# B11: exports mishandled the kinds that had no rule of their own

**Found by** models that tried other projects' bug reports on Lifeboat. A picture had no subject in FHIR and was JSON, not an image. In CSV it put 270,000 characters in one cell. A laboratory result was a document.

**Cause.** Any kind with no mapping became a document of its body. A picture is on an entity of its own, so it had no patient, and no correction or split of its photo reached it.

**Fix.** Results and fluids are Observations. A picture is an image, and takes its patient and its status from the photo that names it. No cell of any CSV can overflow, and `csv-zip` has what a cell cannot hold as files.

| Option for pictures | Verdict |
| --- | --- |
| Attach the image to the photo's document | No. It would be read a second time, out of order, and a picture whose photo was never written would be left out. |
| Look for the photo when the picture is met | Taken. It costs one more read of that patient's chart for each picture. |

A picture whose body names no `patient` has no subject. It shares an identifier with its photo.

**Tests.** `export/kinds_test.go`, and the validated `story.ndjson`.
