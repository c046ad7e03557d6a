// Package runstore keeps runs in a store. Phones, servers, spares and copies all keep them this way. It decides which of
// two overlapping runs is worth keeping, and says what all of them add up to, as [Holdings].
//
// Its invariants:
//  1. Everything about an [Item] but its size is in its key. Opening a store reads no run, and there is no index beside
//     the runs that a power cut could leave at odds with them.
//  2. Add drops a run only for another that has all of it, and puts the new one first. A power cut can leave both, but
//     never neither. To drop anything else is the caller's decision.
//  3. An item is deleted as damaged only if the error proves that. After any other failed read it is suspended
//     (suspend.go), since it may be the last copy and the disk may answer next time.
//  4. Holdings claim no body that cannot be handed over, because a server counts copies by them. That leaves out
//     suspended items, and those that a server's revocation has withheld (withhold.go).
//
// It checks a run's parts against its seal on every read, and leaves the seal's signature to the caller.
package runstore
