// Package server is the deciding code of a server. It has no socket, file, clock or goroutine: a host feeds it from one
// thread, and acts on its Output.
//
// # Inputs and outputs
//
// The inputs are Accept, Receive, Closed, Tick, the results of jobs, and the operator's and the API's calls. The host
// ends each batch of them with Drain, which returns the messages to send and the jobs to run. To read the server between
// two Drains, it calls Commit first. No reading method seals or stores anything.
//
// # Parts
//
// A Server decides little by itself. Its parts do, each in a package that owns its state and knows nothing of the
// Server. This package hands each input to the parts that it concerns, carries what one returns to the next, and
// runs them in a fixed order in Drain. All of them share three things: the history, the table of clients and the clock.
//
//	When may it stamp?            terms
//	Who may connect?              admission; acts, for what an operator asks
//	How is a write stamped?       outboxes, then sequencer; blobs, for the pictures that follow
//	How does it become safe?      replication
//	How does history come back?   recovery, planner and guidance; review, for what a revocation excludes
//	When is the rebuild over?     rollcall
//	How does history stay safe?   compaction, repair, keeping and syncs; checkpoints
//	How do messages cross?        delivery, transfer and hush
//	What does a reader see?       charts, lists, report and exposure
//
// parts.go lists and wires them. session.go has the switch that every message goes through, and jobs.go the one for
// the results of jobs. client.go takes reports and acknowledgements, and settings.go the phones' clocks.
//
// # Invariants
//
//  1. A message that promises anything is Durable: the host sends it only after a sync. So no phone hears of a term or
//     a position that a power cut could take back.
//  2. The same inputs give the same outputs. Nothing here depends on a map's order or on the real time, so a simulated
//     failure replays from its seed.
//  3. A job touches nothing of the server's. One that was started before a reload has its result dropped.
//  4. A restart, an old backup and a blank disk are one case: the server opens a new term, and fetches what it lacks.
package server
