package app

import (
	"testing"

	"lifeboat/internal/format/post"
	"lifeboat/internal/model/event"
)

func (a *App) isFiled(id event.ID, chart event.Entity) bool {
	return len(a.unfiled([]event.ID{id}, []event.Entity{chart})) == 0
}

// A form looks twenty times a second, and the app takes no colleague's record meanwhile.
func TestAFormsWorkDoesNotGrowWithTheDosesThatColleaguesList(t *testing.T) {
	a := newOffline(t)
	a.write("P-1", "register", `"body":{"name":"Omar","ward":"A"}`)
	var doses []event.ID
	for range post.MaxListed {
		doses = append(doses, a.write("P-1", "drug_dose", morphineDose))
	}
	a.settle()
	a.mu.Lock()
	defer a.mu.Unlock()
	allocations := func(listed []event.ID) float64 {
		c := &check{App: a.App}
		c.confirmation.Answers = []post.Answer{{Listed: listed}}
		return testing.AllocsPerRun(20, func() {
			if c.lacksListed([]event.Entity{patient("P-1")}) {
				t.Fatal("a dose is not filed")
			}
		})
	}
	if one, all := allocations(doses[:1]), allocations(doses); all > 4*one {
		t.Errorf("it allocates %v times for one dose, and %v times for %d", one, all, len(doses))
	}
}
