// Package guidance is a server's side of the directory, which guides a rebuild. It decides what to make for phones
// (Publisher), what a blank server takes back and from whom (Consultant), whose entries the absent pages hold
// (Counter), what snapshots have of those pages (Gleaner), and which pages go first because someone has opened a chart (Opened).
//
// Its invariants:
//  1. Nothing here counts as a copy, or fills a position that has not been written off (Gleaner). But a snapshot that has
//     a missing entry stays on the server and on phones, until that entry is in the history and safe.
//  2. Nothing that a revoked server signed clears a chart, or is served as its records, but for a snapshot that a sound server
//     had taken before the revocation. The roster lists that as a relic.
//  3. A phone that has answered is not asked again until it next says what it holds, so one bad part cannot hold up a rebuild.
//  4. Counts are fetched only once nothing else is, so they cost a rebuild that finds every page no airtime.
//  5. A shortfall is used only while the known entries of its span are those that it was worked out from.
package guidance

import (
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/directory"
)

// Offers is which parts of the directory each client has said that it holds. The zero value is ready.
type Offers struct {
	notes clients.Notes[*clients.Client, offer]
}

type offer struct {
	directory.Holding
	// It has answered a request for each of these since.
	gaveVolumes  bool
	gaveSnapshot bool
	gaveCounts   bool
	gaveGleaner  bool
}

// Heard takes a client's report.
func (o *Offers) Heard(c *clients.Client, holding directory.Holding) {
	*o.notes.Of(c) = offer{Holding: holding}
}

// Of is what a client last said.
func (o *Offers) Of(c *clients.Client) directory.Holding { return o.notes.Of(c).Holding }

// Forget drops what is noted of a mirror that has left.
func (o *Offers) Forget(c *clients.Client) { o.notes.Reset(c) }
