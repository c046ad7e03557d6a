package phone

import (
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// fieldsOf gives the fields of a write's event: its edges, and the circumstances of its writing.
func (p *Phone) fieldsOf(w event.Write, now clock.Now) event.Fields {
	return w.Fields().WithCircumstances(p.clockDoubts(now))
}
