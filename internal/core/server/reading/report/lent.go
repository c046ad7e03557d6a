package report

import (
	"fmt"
	"slices"

	"lifeboat/internal/model/event"
)

// Lent gives the charts to which FullestCharts may add entries, and a text that changes whenever those entries do.
func (s *Snapshot) Lent() (charts []event.Entity, lender string) {
	for _, snapshot := range s.lenders {
		entries := 0
		for entity, chart := range snapshot.Charts {
			charts = append(charts, entity)
			entries += chart.Len()
		}
		lender += fmt.Sprintln(snapshot.Covers, entries)
	}
	return charts, lender
}

// Intruded gives those of a phone's events that came in after it was revoked.
func (s *Snapshot) Intruded(phone event.PhoneID) []event.ID {
	from, _ := slices.BinarySearchFunc(s.intruded, event.ID{Phone: phone}, event.ID.Compare)
	to := from
	for to < len(s.intruded) && s.intruded[to].Phone == phone {
		to++
	}
	return s.intruded[from:to]
}
