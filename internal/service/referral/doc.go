// Package referral sends one patient's record to another site, as an encrypted and signed file. The server and the app
// both use it. docs/referrals.md describes it for staff, and gives the file's format.
//
// It keeps these invariants:
//
//  1. A file holds no record that is, or may be, another patient's. It holds no corrected record and no restricted note.
//  2. A file says that it is complete only if its sender knew of nothing that it lacks.
//  3. Nothing is written until the whole file has been decrypted and its signature checked.
//  4. Each record that is taken in names its origin, and is written once however many files bring it.
//  5. A file never opens an order, and never writes on the chart of a different person who has the same wristband number.
package referral
