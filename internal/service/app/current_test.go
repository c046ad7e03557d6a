package app

import (
	"crypto/rand"
	"fmt"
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

// whileShut has things happen so long before amal's app is opened again that its engine never gets them.
func (c *crew) whileShut(happen func()) {
	c.work(time.Minute)
	c.amal.Close()
	happen()
	c.write(patient("P-9"), "register", `{"ward":"B"}`)
	fill := func(int) event.Write {
		return event.Write{Entities: []event.Entity{patient("P-9")}, Kind: "note", Body: fmt.Appendf(nil, `{"text":%q}`, rand.Text()+rand.Text())}
	}
	c.writeAll(5000, fill)
	useAll(time.Minute, c.others...)
	c.amal = c.open(Config{Store: c.amal.records, Cache: c.amal.cache, Budget: 400_000})
	c.work(30 * time.Second)
}

func TestAHazardDoesNotRestOnAnOldChartOfAUnit(t *testing.T) {
	withCrew(t, func(t *testing.T, c *crew) {
		c.write(patient("P-1"), "register", `{"blood_group":"O+"}`)
		slip := c.write(unit("WBB-014"), "blood_receive", `{"group":"A+","product":"red_cells"}`)
		c.whileShut(func() {
			c.write(unit("WBB-014"), "correction", fmt.Sprintf(`{"target":"%s"}`, slip))
			c.write(unit("WBB-014"), "blood_receive", `{"group":"O+","product":"red_cells"}`)
			c.write(patient("P-1"), "transfusion", `{"volume_ml":250}`, unit("WBB-014"))
		})
		if rows := ask[[]Row](c.amal, "board", "null"); len(rows[0].Hazards) > 0 || ask[Status](c.amal, "status", "null").Lacks != "" {
			t.Errorf("the board is in doubt, or has the hazards %v", rows[0].Hazards)
		}
	})
}

func TestFindDoesNotPassOldChartsForCurrent(t *testing.T) {
	withCrew(t, func(t *testing.T, c *crew) {
		c.write(unit("WBB-015"), "blood_receive", `{"group":"O-","product":"red_cells"}`)
		c.whileShut(func() {
			c.write(unit("WBB-015"), "blood_discard", `{"reason":"recalled"}`)
			c.write(patient("P-1"), "discharge", `{"outcome":"died"}`)
		})
		if ward := ask[Found](c.amal, "find", `"P-1"`).Matches[0].Ward; ward != "" {
			t.Errorf("the patient is in ward %s", ward)
		}
		if found := ask[Found](c.amal, "find", `"WBB-015"`); found.Units[0].InStock() && found.Lacks == "" {
			t.Error("the unit is in stock, with no warning")
		}
		c.work(2 * time.Second)
		if found := ask[Found](c.amal, "find", `"WBB-015"`); found.Units[0].InStock() || found.Lacks != "" {
			t.Error("the unit has not been fetched")
		}
	})
}

func TestBedsThatChangedLongAgoAreUncountedUntilTheyAreFolded(t *testing.T) {
	withCrew(t, func(t *testing.T, c *crew) {
		uncounted := func(after time.Duration) int {
			c.work(after)
			return ask[Overview](c.amal, "overview", "10").Uncounted
		}
		c.write(patient("P-2"), "register", `{"ward":"B"}`)
		uncounted(time.Minute)
		c.work(time.Minute)
		c.write(patient("P-2"), "move", `{"ward":"C","bed":"1"}`)
		if first, then := uncounted(time.Minute), uncounted(time.Second); first != 1 || then != 0 {
			t.Errorf("%d charts are uncounted, and then %d", first, then)
		}
	})
}
