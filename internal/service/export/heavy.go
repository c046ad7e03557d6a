package export

import (
	"sync"

	"lifeboat/internal/clinic/abridge"
	"lifeboat/internal/model/event"
)

// heavyState is more than the room that an export has for one fold. A chart of 200,000 orders takes ten times that.
const heavyState = 48 << 20

// heavyFolds lets all the exports of a process work out only one such state at a time.
var heavyFolds sync.Mutex

// A heavyTurn is one fold's hold on that.
type heavyTurn struct{ weight int64 }

// before gives a reader that waits for the turn as soon as the fold has read enough to need it.
func (t *heavyTurn) before(read event.ChartReader) event.ChartReader {
	return func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
		entries, err := read(entity, thin)
		if t.weight <= heavyState {
			if t.weight += abridge.StateWeight(entries); t.weight > heavyState {
				heavyFolds.Lock()
			}
		}
		return entries, err
	}
}

func (t *heavyTurn) end() {
	if t.weight > heavyState {
		heavyFolds.Unlock()
	}
}
