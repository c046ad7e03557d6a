package app

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

func (a *App) isFiled(id event.ID, chart event.Entity) bool {
	return len(a.unfiled([]event.ID{id}, []event.Entity{chart})) == 0
}

// The app takes no colleague's record while a form is being tried.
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

func TestAFormThatWaitsForAColleagueSeldomFoldsItsChart(t *testing.T) {
	withAndWithoutServer(t, func(t *testing.T, w *darkWard, amals *radio) {
		amals.setReach(false)
		tries, began := 0, time.Now()
		draft := Draft{Write: json.RawMessage(`{"type":"patient","key":"P-1","kind":"drug_dose",` + morphineDose + `}`), Now: w.bea.siteNow()}
		got := must(checked(w.bea.App, func(c *check, d Draft) (Checked, error) { tries++; return c.draft(d) })(draft))
		warnings, took := strings.Join(english.Each(got.Findings.Texts()), " "), time.Since(began)
		if !strings.Contains(warnings, "Ask before you give it") || tries > 12 || took != patience {
			t.Errorf("after %d tries in %v, the dose draws %q", tries, took, warnings)
		}
	})
}
