package report

import (
	"time"

	"lifeboat/internal/model/event"
)

// Missing is every known gap, and where to look for it.
type Missing struct {
	Standing
	// Unnamed is the missing positions that no surviving index describes.
	Unnamed []Range `json:"unnamed"`
	// Uncounted is how many of those are in no chart's count either. If it is not zero, any chart may lack more.
	Uncounted int `json:"uncounted"`
	// Unproved is how many are counted only on the word of a server that has since been revoked. Any chart may lack those too.
	Unproved int          `json:"unproved"`
	Entities []EntityGaps `json:"entities"`
	Find     []Lead       `json:"find"` // the most promising first
	// Named is the first thousand records that are known only because another names them.
	Named []NamedGap `json:"named"`
	// Next is set if there are too many holes for one answer. A listing from there gives the next part.
	Next event.Position `json:"next,omitzero"`
}

// A Range is consecutive positions.
type Range struct {
	First      event.Position `json:"first"`
	Last       event.Position `json:"last"`
	Entries    int            `json:"entries"`
	WrittenOff bool           `json:"written_off"`
}

// EntityGaps is what one chart is known to lack. An entry of two entities is listed under both.
type EntityGaps struct {
	event.Entity
	Missing int  `json:"missing"` // how many entries it lacks, listed or not
	Unnamed int  `json:"unnamed"` // those of them that no index names, and that so cannot be listed
	InCare  bool `json:"in_care"` // left to the caller, since the server knows no medicine
	// CareUnknown is set, also by the caller, if the patient is not in care by the records that are here, but a missing one could change that.
	CareUnknown bool   `json:"care_unknown"`
	Entries     []Hole `json:"entries"`
}

// A Hole is an entry that an index names, and whose body is missing.
type Hole struct {
	Position   event.Position `json:"position"`
	ID         event.ID       `json:"id"`
	Author     string         `json:"author"`
	Kind       string         `json:"kind"`
	Time       time.Time      `json:"time"`
	WrittenOff bool           `json:"written_off,omitempty"`
}

// ranges describes some missing positions, those that are written off last.
func (s *Snapshot) ranges(missing event.Spans) []Range {
	ranges := []Range{}
	for _, span := range missing.Minus(s.writtenOff) {
		ranges = append(ranges, Range{span.First(), span.Last(), span.Len(), false})
	}
	for _, span := range missing.Intersect(s.writtenOff) {
		ranges = append(ranges, Range{span.First(), span.Last(), span.Len(), true})
	}
	return ranges
}
