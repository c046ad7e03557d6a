// Package export writes a site's history for other systems: as JSON Lines, CSV or FHIR R4.
//
// # The FHIR resources
//
// Each kind of record becomes these resources:
//
//   - A patient: `Patient`, and an `Encounter` with its dates for each stay. A duplicate, or another spelling, and the one
//     that replaced it link to each other. Every record refers to the one that stays, and the duplicate's `Encounter` is
//     `entered-in-error`.
//   - A blood unit: `BiologicallyDerivedProduct`.
//   - `triage`: `Observation`.
//   - `vitals`: An `Observation` of the vital signs panel, with the event's id, and GCS and pain as components. Each sign is
//     an `Observation` in its `hasMember`, as R4's vital signs profiles require.
//   - `lab_panel`: An `Observation` with the event's id, and one in its `hasMember` for each test. Another system's result is an
//     `Observation`, and a `DocumentReference` with its whole body.
//   - `fluid_balance`: An `Observation`, with a component for each amount.
//   - `picture`: A `DocumentReference` whose attachment is the image. It has the patient and the status of the `photo` that names it.
//   - `allergy`: `AllergyIntolerance`. One that came as FHIR keeps its statuses, as an order, a dose and an operation do.
//   - `drug_order`, `drug_dose`: `MedicationRequest`, `MedicationAdministration`. An order's interval, period, need, daily
//     maximum and rate are in its `dosageInstruction`. One for one dose has a `count` of 1, is `completed` once it is given,
//     and `on-hold` while it has only been withheld. One whose stay has ended is `stopped`, and one that waits on To sort
//     `unknown`. A timing that is not understood is in `timing.code`.
//   - `surgery`, `transfusion`: `Procedure`; the unit is in the extension `urn:lifeboat:1:blood-product`.
//   - An addendum to a `surgery`, and any other event: `DocumentReference`, with the body attached.
//   - Every event: `Provenance`.
//
// A patient's or a unit's resources come before the first event on its chart. A dose has a quantity only if it is one number
// and a unit, and its words are always in the note.
package export
