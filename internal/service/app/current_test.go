package app

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/model/event"
)

// saveNow has the app store its charts and its board.
func (a offline) saveNow() {
	a.mu.Lock()
	a.saving.saved, a.saving.unsaved = time.Time{}, true
	a.mu.Unlock()
	a.settle()
}

func TestAnOrderThatWasStoredUnfoldedIsOnTheListAfterAReopening(t *testing.T) {
	withCrew(t, func(t *testing.T, c *crew) {
		c.writeAll(1200, func(int) event.Write {
			return event.Write{Entities: []event.Entity{patient("P-1")}, Kind: "drug_dose", Body: []byte(`{"drug":"saline"}`)}
		})
		c.work(time.Minute)
		c.write(patient("P-1"), "drug_order", `{"drug":"morphine","dose":"5 mg","route":"IV","every_h":4}`)
		c.amal.use(5*time.Second, onScreen)
		c.amal.saveNow()
		c.amal.Close()
		a := c.open(c.amal.cfg)
		a.board.inherited = nil // on a full ward, it is a minute before this line has its turn
		a.use(5*time.Second, onScreen)
		if due := ask[DueList](a, "due", `{"rows":10}`); due.Counts[tasks.Dose] != 1 {
			t.Errorf("the list has %v", due.Counts)
		}
	})
}
