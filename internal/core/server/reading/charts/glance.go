package charts

import (
	"sync"

	"lifeboat/internal/model/event"
)

// A Glance reads the entries of many short charts, on any goroutine, as they were at one moment. It is for the
// hundreds of blood units that a long stay names: in a rebuild each turn on the server's thread takes milliseconds.
type Glance struct {
	Weight func(event.Entity) int64 // about the memory of what Read would bring from the disk
	// Read fails for a chart that may lack anything, since its reader must then learn what.
	Read func(event.Entity) (_ []event.Entry, whole bool)
}

// Glance is cheap to take.
func (s Source) Glance(read event.ChartReader) Glance {
	standings := s.Standings()
	nothingMissing := sync.OnceValue(func() bool {
		_, alike := standings.Alike()
		return alike
	})
	return Glance{Weight: s.History.Ledger.View().FiledWeight, Read: func(entity event.Entity) ([]event.Entry, bool) {
		if !nothingMissing() {
			if chart, err := standings.Of(entity); err != nil || chart.Lacking() {
				return nil, false
			}
		}
		entries, err := read(entity, nil)
		return entries, err == nil
	}}
}
