// Package identity says whose each record is, and who that patient is.
//
// A patient has one or more wristbands. A merge joins two wristbands' charts, and a split moves some records from one to
// another. Neither changes a stored record, so correcting it puts everything back. It keeps these invariants:
//
//  1. Registrations of one wristband that describe different people are never blended into one identity.
//  2. A record that was written while two patients were taken for one is in doubt on both charts, until a split settles it.
package identity
