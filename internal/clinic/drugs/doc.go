// Package drugs works out a patient's drug list from their orders, doses and allergies: what is ordered, what is due,
// and what is dangerous. docs/clinical-rules.md gives its rules for staff.
//
// It keeps these invariants:
//
//  1. The order in which records were stamped changes nothing. Records are sorted by their times, and then by their ids.
//  2. An order is called due only if no record that may be missing, and no unfiled dose, could be that dose.
//  3. Nothing is guessed. A dose that fits several orders, or an order whose timing cannot be read, is put before staff.
//  4. An open order that matches an allergy is a hazard, whoever had seen what.
//  5. Only an order or the site's table sets a maximum. The formulary's amounts only have a form ask about a likely slip.
package drugs
