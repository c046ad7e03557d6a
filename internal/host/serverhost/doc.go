// Package serverhost runs a server: it gives the deciding code its sockets, disk, clock and goroutines, and decides whether
// the process leads (lead.go), follows as a spare (follow.go) or waits as a standby (standby.go). After a restart it
// first waits for the key to its disk (locked.go), which is kept off that disk while phones can give it back (key.go).
//
// While it leads, these goroutines run:
//
//	the pump        alone touches the server.Server. It feeds it inputs, and drains it after each batch (pump.go)
//	the committer   syncs the store, and then lets go the messages that were waiting for that (commit.go)
//	workers         run the server's jobs, whose results go back to the pump as inputs (core.go)
//	for each link   one reads, and hands messages to the pump; its sendqueue writes
//
// Its invariants:
//  1. The pump never waits for a disk's sync or for a peer, so one slow phone cannot hold up the others.
//  2. A durable message is sent only after a sync that began once the message was made. So a receipt is never for a stamp
//     that a power cut could undo. If the sync fails the link is dropped, as it must carry no later message.
//  3. A server whose disk has hung or failed falls silent. If it went on answering pings, its phones and its spare would
//     wait for it for ever.
package serverhost
