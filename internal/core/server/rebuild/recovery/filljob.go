package recovery

import (
	"bytes"
	"errors"
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// Filled is the result of trying the offers for one page.
type Filled struct {
	Runs []run.Run // of the entries that have their bodies again, sealed by this server

	page      event.Span
	tried     offers
	wrong     []event.Entry
	unchecked event.Spans // filled, though no sealed hash covers the bodies
	err       error
}

func newFillJob(h *history.History, page event.Span, tried offers, signer run.Signer) func() Filled {
	read, _ := h.Ledger.Reader(page)
	runs := h.Runs
	withHeads := slices.DeleteFunc(slices.Clone(runs.InPage(page)), func(it runstore.Item) bool { return !it.Parts.Has(run.Authors) })
	return func() Filled {
		entries, err := read()
		if err != nil {
			return Filled{err: err}
		}
		entries = slices.Clone(entries)
		refuted := giveBodies(entries, tried)
		confirmed, err := checkHeads(entries, withHeads, runs, refuted)
		if err != nil {
			return Filled{err: err}
		}
		result := Filled{page: page, tried: tried}
		var filled event.Spans
		for _, e := range entries {
			o, offered := tried[e.Position]
			if offered && refuted[e.Position] {
				result.wrong = append(result.wrong, e)
			} else if offered && e.Body != nil {
				filled = filled.Extend(e.Position.Span())
				if !o.sealed && !confirmed[e.Position] && !e.Detached() {
					result.unchecked = result.unchecked.Extend(e.Position.Span())
				}
			}
		}
		for _, span := range filled {
			result.Runs = append(result.Runs, signer.SealAll(ledger.Between(entries, span), run.Whole, codec.Quick)...)
		}
		return result
	}
}

// giveBodies gives entries the offered bodies, and marks those whose copies differ from the index.
func giveBodies(entries []event.Entry, offered offers) (refuted map[event.Position]bool) {
	refuted = map[event.Position]bool{}
	for i := range entries {
		e := &entries[i]
		o, ok := offered[e.Position]
		if !ok || e.Body != nil {
			continue
		}
		if copied, err := o.copy(); err == nil {
			e.Body = copied.Body
			if o.from == nil { // an export may have no link
				copied.After = e.After
			}
			refuted[e.Position] = !sameHeader(e.Event, copied) || e.CheckBlob() != nil
		}
	}
	return refuted
}

// checkHeads also marks the entries of any author's batch that differs from its sealed head. It returns those that match theirs.
func checkHeads(entries []event.Entry, withHeads []runstore.Item, runs *runstore.Store, refuted map[event.Position]bool) (map[event.Position]bool, error) {
	confirmed := map[event.Position]bool{}
	for _, it := range withHeads {
		r, err := runs.Read(it)
		if errors.Is(err, store.ErrUnreadable) {
			return nil, err // it may refute an offer
		}
		covered := ledger.Between(entries, it.Span)
		if err != nil || len(covered) != it.Span.Len() {
			continue
		}
		right, wrong := r.CheckAuthors(covered)
		for _, at := range right {
			confirmed[at] = true
		}
		for _, at := range wrong {
			refuted[at] = true
		}
	}
	return confirmed, nil
}

func sameHeader(named, copied event.Event) bool {
	named, copied = *named.AsWritten(), *copied.AsWritten()
	copied.Seen = named.Seen // which an import or an acceptance by 0.6.0 overwrote
	named.Body = nil
	copied.Body = nil
	if named.ID.Phone == 0 {
		copied.Time = named.Time // a write through the API is timed by whichever server took it
		// The id stands for the rest, which releases have stored in different ways.
		copied.After, copied.Fields = named.After, named.Fields
	}
	return bytes.Equal(named.Append(nil), copied.Append(nil))
}
