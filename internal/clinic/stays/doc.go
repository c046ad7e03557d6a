// Package stays divides a patient's chart into stays, and says where the patient is, how urgent, and whether they have left.
//
// An arrival begins a stay and a discharge ends it. A record that names its stay is filed there. Any other is filed by its
// time of care, and if that leaves a doubt it is listed under To sort, for staff to settle with a filing record.
// docs/clinical-rules.md has the rule in full. It keeps these invariants:
//
//  1. Every record that is not struck is in exactly one stay.
//  2. Care that may follow the last discharge is either in a new stay or under To sort. Both keep the patient on a board.
//  3. Nothing begins a stay after a death.
//  4. The answer rests on times of care, on whether a server had checked them, and on what each author had seen.
//     It never rests on the order of stamps.
package stays
