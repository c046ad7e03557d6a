// Package referral sends one patient's record to another site, as an encrypted and signed file. The server and the app
// both use it. docs/clinical-rules.md describes it for staff.
//
// It keeps these invariants:
//
//  1. A file holds no record that is, or may be, another patient's. It holds no corrected record and no restricted note.
//  2. A file says that it is complete only if its sender knew of nothing that it lacks.
//  3. Nothing is written until the whole file has been decrypted and its signature checked.
//  4. Each record that is taken in names its origin. A fact counts once however many files bring it, by whatever way.
//  5. A file never opens an order, and none of its records goes on another chart that has the same wristband number.
//     If that chart is in care, it gets one task, which names the referred patient's chart. A wristband is unused only if
//     the receiver knows that.
//  6. A file is the sender's state. Only its newest admits the patient, changes details or offers orders, and not once
//     a site that had taken it in has sent its own.
//  7. What a file brings replaces only what its author had seen.
//  8. Where the evidence of whose chart it is is mixed, staff are asked. If they cannot tell, the patient is taken in apart, with an
//     alert that names the other chart.
//  9. A chart that has only the first of a file's writes says so, until it has the rest.
//
// gather.go makes a file. wristbands.go finds the charts that could be the patient's, whose.go decides which is, and
// questions.go asks where it cannot.
// facts.go says what that has, and write.go records the difference.
//
// # The file
//
// A file is `lifeboat referral 1\n`, a 24-byte nonce, a NaCl secretbox, and the SHA-256 of all that. The code is 100 random
// bits, and the key is the SHA-256 of the first line and the code. The box has, in CBOR, the contents as deflated JSON, the
// site's key, the signer's key with its certificate if the signer is a server, and the signer's on the site's key and the
// contents. contents.go has their fields. The limit is 16 MiB.
package referral
