package census

import (
	"iter"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// Limits is what an early list claims. Such a list is made in a rebuild, before the old pages are back. To name only
// the entries that are at hand would take a span for nearly each. So a line that is ready has every count up to the last of
// those, and any other has just its last span.
type Limits struct {
	_ struct{} `cbor:",toarray"`
	// Judged is the positions that the list accounts for. It is empty if the list may lack a chart in use.
	Judged event.Spans
	// Gathering has the index of each line whose chart may still lack something that care needs, in order.
	Gathering []uint32
}

// Early reports whether the list was made before its server had the old pages.
func (l *List) Early() bool { return l.Limits != nil }

// Partial reports whether the list may lack a chart in use.
func (l *List) Partial() bool { return l.Early() && len(l.Limits.Judged) == 0 }

// Judged is the positions that the list accounts for. A chart that has no others, and is not listed, is not in use.
func (l *List) Judged() event.Spans {
	if l.Early() {
		return l.Limits.Judged
	}
	return l.Header.Held
}

// Ready reports whether a chart is listed, with a tally that has all that care needs of what the server had heard.
func (l *List) Ready(entity event.Entity) bool {
	i, listed := l.IndexOf(entity)
	if !listed || !l.Early() {
		return listed
	}
	_, gathering := slices.BinarySearch(l.Limits.Gathering, uint32(i))
	return !gathering
}

// Gathering yields the lines that are not Ready.
func (l *List) Gathering() iter.Seq[Line] {
	return func(yield func(Line) bool) {
		if !l.Early() {
			return
		}
		for _, i := range l.Limits.Gathering {
			if int64(i) < int64(len(l.Lines)) && !yield(l.Lines[i]) {
				return
			}
		}
	}
}

// UnmarshalCBOR also reads a list that a phone stored under release 0.8.0 or earlier, which has no limits.
func (l *List) UnmarshalCBOR(data []byte) error {
	type plain List
	if pack.DecodeStored(data, (*plain)(l)) == nil {
		return nil
	}
	var old struct {
		_      struct{} `cbor:",toarray"`
		Header Header
		Lines  []Line
	}
	err := pack.DecodeStored(data, &old)
	*l = List{Header: old.Header, Lines: old.Lines}
	return err
}

// limit makes a list early. Without the charts' depths, no line is ready.
func (t *Taker) limit(list *List, round Round) {
	gathering := map[event.Entity]bool{}
	for _, v := range t.uses {
		for _, entity := range v.Charts {
			gathering[entity] = gathering[entity] || v.Gathering
		}
	}
	spreadOverCrowds(t, gathering, func(entity event.Entity, is bool) { gathering[entity] = gathering[entity] || is })
	list.Limits = &Limits{Judged: round.Limits.Judged}
	for i := range list.Lines {
		line := &list.Lines[i]
		if held := line.Tally.Held; round.Depth == nil || gathering[line.Entity] {
			list.Limits.Gathering = append(list.Limits.Gathering, uint32(i))
			line.Tally = Tally{Held: held[max(0, len(held)-1):]}
		} else {
			line.Tally = Tally{Held: line.Tally.Unbroken()}
		}
	}
}
