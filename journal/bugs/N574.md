# N574: a phone missed a roster record for as long as its connection lasted

Fixed. Simulator seed 1300849.

A phone takes nothing in a term once a peer has shown it a higher one, and it stays connected while its server opens the next. It dropped roster records with all the rest. The server sends a session each record
once, so the phone lacked that record, which could be a revocation, until it next connected.

The phone now keeps roster records in an outranked term too, as it does those of a welcome. The story is `roster-comes-to-an-outranked-link`.
