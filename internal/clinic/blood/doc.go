// Package blood follows each unit of blood from its receipt to a patient, and says when one is unsafe.
//
// A donation yields one or more bags, such as its red cells and its plasma. A label is what staff typed or scanned for a bag:
// the donation's number and a product code. A Unit is the state of one bag, folded from the records under all of its labels.
//
// Its invariants:
//  1. A slip in a product code makes no second unit, and two products of one donation are never checked as one.
//  2. Only a correction brings back a unit that was transfused or discarded.
//  3. What is not understood, or is disputed, never passes for safe.
//  4. A hazard rests on the records alone, whoever had seen them. Each patient's hazard is decided on their own chart.
package blood

import "lifeboat/internal/clinic/record"

// A Site gives the records of units.
type Site record.Site
