package replication

import (
	"cmp"
	"slices"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// outlined is the stretches of some writes that their author can make into runs, and keep as one of their copies.
// They were stamped from this session's own batches, so its outbox has exactly their bytes.
func (t *Receipts) outlined(c *clients.Session, due, large event.Spans) (own []event.Span) {
	r := t.replicator
	if !c.Client.Keeps() || r.clients.NoCustody {
		return nil
	}
	for stretch := range due.Intersect(t.authors.Of(c).fresh).Intersect(r.backlog).ByPage() {
		// An author may not keep a large body unasked, since the server decides whether there is room for one.
		if stretch.Len() > LiveWrites && stretch.Len() <= wire.MaxBatch && !large.Overlaps(stretch) {
			own = append(own, stretch)
		}
	}
	return own
}

// receipt is a message like the given one, with the index of its writes and of some earlier entries. Some stretches of
// the writes go as outlines instead.
func (r *Replicator) receipt(like wire.Runs, outlined []event.Span, earlier event.Spans) delivery.Message {
	indexed := like.Receipt.Minus(event.SpansOf(slices.Clone(outlined)...)).Union(earlier)
	indexes := delivery.Runs(like, r.IndexRuns(delivery.Sources{}, indexed)...)
	if len(outlined) == 0 {
		return indexes
	}
	var outlines []func() (run.Outline, error)
	for _, stretch := range outlined {
		outlines = append(outlines, r.outline(stretch, run.Whole|run.Authors))
	}
	return delivery.Message{Build: func() (wire.Message, error) {
		built, err := indexes.Build()
		if err != nil {
			return nil, err
		}
		m := built.(*wire.Runs)
		for _, source := range outlines {
			outline, err := source()
			if err != nil {
				return nil, err
			}
			m.Outlines = append(m.Outlines, outline)
		}
		return m, nil
	}}
}

// outline returns a function, safe on any goroutine, that makes the outline of some entries of one page.
func (r *Replicator) outline(span event.Span, parts run.Parts) func() (run.Outline, error) {
	read, _ := r.history.Ledger.Reader(span)
	signer := r.sealer.Signer()
	return func() (run.Outline, error) {
		entries, err := read()
		if err != nil || len(entries) != span.Len() {
			return run.Outline{}, cmp.Or(err, ledger.ErrStale)
		}
		return signer.Outline(entries, parts), nil
	}
}
