package census

import "lifeboat/internal/model/event"

// A Shortlist names the charts that mattered when a snapshot was made. A chart that it does not name, and that has no
// entry outside the snapshot's positions, is not in use. So a replacement server need not read the history to find those that are.
type Shortlist struct {
	_ struct{} `cbor:",toarray"`
	// InUse has the charts that were, with their wards. It also has those that had been written on beyond
	// the snapshot's positions, since such an entry may be lost, and may have been what ended the use.
	// A line has a tally only if its chart has no such entry, and the snapshot has less of it than care needs.
	InUse []Line
	// Dormant has those that were, and that care does not wait for. An early list leaves them out, unless they have been written on since.
	Dormant []event.Entity
	// Lately has the charts, but for those of InUse, that had been written on from Since, which a day's report may count.
	Lately []event.Entity
	// Since is in Unix seconds. It is zero if those charts were too many to name.
	Since int64
}

// A Depth says how much of a chart is at hand, in a rebuild that has yet to bring all of it.
type Depth uint8

// The depths, from least to most. Each has all that the one before it has.
const (
	Lacking    Depth = iota
	Essentials       // enough to say who and where a patient is
	Outline          // all that is worked out of a patient who has left, such as their operations
	ForCare          // all that is worked out of one in care, such as doses: only old observations and attachments may be absent
)

// Charts is those that are in use, and then those that have lately been written on.
func (s *Shortlist) Charts() (charts []event.Entity) {
	for _, line := range s.InUse {
		charts = append(charts, line.Entity)
	}
	return append(charts, s.Lately...)
}

// Shortlist names the charts in use of the last list. It leaves out a chart that is listed only for the sake of one of
// another type, as a used unit of blood is for its patient's: a long stay can have thousands, and judging it finds them again.
func (t *Taker) Shortlist(list *List) (short Shortlist) {
	awaited := map[event.Entity]bool{}
	for entity, v := range t.uses {
		for _, chart := range v.Charts {
			if chart.Type == entity.Type {
				awaited[chart] = awaited[chart] || !v.Dormant || v.Gathering
			}
		}
	}
	for entity := range t.inherited {
		awaited[entity] = true
	}
	for _, line := range list.Lines {
		if awaited, own := awaited[line.Entity]; awaited {
			if !list.Ready(line.Entity) {
				line.Tally = Tally{}
			}
			short.InUse = append(short.InUse, line)
		} else if own {
			short.Dormant = append(short.Dormant, line.Entity)
		}
	}
	return short
}
