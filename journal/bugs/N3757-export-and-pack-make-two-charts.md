# N3757: a site's export and its evacuation pack made two charts for one patient

**Found by** an independent tester (a model).

**Cause.** A file names each record by its site and its id. The receiver named imported records by its own site, so the two had nothing in common.

**Fix.** If a chart has the very registration that a file tells of, by id, time and body, its records are named by the file's site. The file then adds only what the export lacked. In the other order, an order is no longer offered once the import has brought it.

**Tests.** `TestAPatientWhoComesInAnExportAndInAReferralHasOneChart`, and `imported_test.go` in `service/referral`.

**Cost.** The patient stays in the ward that the export gives. If the pack comes first, an open task, and an allergy that a registration lists, are shown twice. No dose counts twice. An order that was continued before the import is open twice, with an alert, and the chart can have needless alerts of lateness and identity, as before. So import first.
