package stretch

import "lifeboat/internal/model/event"

// A Lot is consecutive writes at consecutive positions.
type Lot struct {
	_   struct{} `cbor:",toarray"`
	IDs Range
	At  event.Position // of the first
}

// Span is the lot's positions.
func (l Lot) Span() event.Span {
	return event.Span{Term: l.At.Term, From: l.At.Seq, To: l.At.Seq + l.IDs.To - l.IDs.From}
}

// Lots say where some writes are. They are in no order.
type Lots []Lot

// With adds one write, as append would.
func (a Lots) With(id event.ID, at event.Position) Lots {
	if n := len(a) - 1; n >= 0 && a[n].IDs.Precedes(Only(id)) && a[n].At.Term == at.Term && a[n].Span().To+1 == at.Seq {
		a[n].IDs.To++
		return a
	}
	return append(a, Lot{IDs: Only(id), At: at})
}

// IDs names the writes.
func (a Lots) IDs() Ranges {
	ranges := make([]Range, len(a))
	for i, l := range a {
		ranges[i] = l.IDs
	}
	return RangesOf(ranges...)
}

// Positions is where the writes are.
func (a Lots) Positions() event.Spans {
	spans := make([]event.Span, len(a))
	for i, l := range a {
		spans[i] = l.Span()
	}
	return event.SpansOf(spans...)
}

// Among is the parts of the lots that are at some positions.
func (a Lots) Among(positions event.Spans) (parts Lots) {
	for _, l := range a {
		for _, span := range positions.Within(l.Span()) {
			ids := l.IDs
			ids.From += span.From - l.At.Seq
			ids.To = ids.From + span.To - span.From
			parts = append(parts, Lot{IDs: ids, At: span.First()})
		}
	}
	return parts
}
