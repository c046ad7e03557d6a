// Package feed gives other systems the site's events a batch at a time, with a cursor that misses nothing.
//
// History does not grow only at its end. A rebuild brings pages back in any order, and a phone that was away can bring
// the tail of a term that ended days ago. So a cursor is not a place in history: it is the set of positions that its
// reader has been given, and the next batch is whatever the server holds outside that set. A position never names two
// events, so the set means the same to every server of the site, and no server keeps anything about a reader.
package feed

import (
	"bytes"
	"encoding/json"
	"iter"

	"lifeboat/internal/model/event"
	"lifeboat/internal/service/export"
)

// batchBytes ends a batch early, so that a run of photos does not make a huge answer.
const batchBytes = 4 << 20

// A Source is a history that does not change while it is read.
type Source interface {
	HeldExcept(skip event.Spans) iter.Seq2[*event.Entry, error]
	export.AuthorList
}

// A Batch is the next events for one reader.
type Batch struct {
	// Changes has each event as a line of a JSON Lines export.
	Changes []json.RawMessage
	// Given is all that the reader has, once it has these.
	Given event.Spans
	// More is set if the source has others already.
	More bool
}

// Next gives at most limit events that are not among those given, in position order.
func Next(src Source, given event.Spans, limit int) (Batch, error) {
	var batch Batch
	var added event.Spans
	size := 0
	authorOf := export.Authors(src)
	for e, err := range src.HeldExcept(given) {
		if err != nil {
			return Batch{}, err
		}
		if !e.IsWrapper() && (len(batch.Changes) >= limit || size >= batchBytes) {
			batch.More = true
			break
		}
		if added = added.Extend(e.Position.Span()); e.IsWrapper() {
			continue
		}
		line := bytes.TrimSpace(export.AppendLine(nil, e, authorOf(e.ID)))
		batch.Changes = append(batch.Changes, line)
		size += len(line)
	}
	batch.Given = given.Union(added)
	return batch, nil
}
