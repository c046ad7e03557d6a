package api

import (
	"fmt"
	"math"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// shareAUnit records one unit in two patients. The fold of either chart then reads the first one's chain a second time.
func (s *site) shareAUnit(keys ...string) {
	for _, key := range keys {
		s.write(0, fmt.Sprintf(`{"type":"patient","key":%q,"also":[{"type":"blood_unit","key":"U-1"}],"kind":"transfusion","body":{}}`, key))
	}
}

func TestAChartIsJudgedByTheReadThatGaveItsRecords(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.shareAUnit("P-1", "P-2")
	patient := event.Entity{Type: "patient", Key: "P-1"}
	c := chart{Entity: patient, room: s.api.lanes.newChartRoom(), last: math.MaxInt, again: map[event.Entity]func(event.Thinner) error{}}
	defer c.room.release()
	var before server.Chart
	check(s.api.peek(t.Context(), func(core *server.Server) {
		c.names = core.Snapshot()
		before = must(core.Chart(patient)())
	}))
	site := s.api.siteOf(c.names)
	reads := 0
	site.Kin = func(e event.Entity) []event.Entity {
		if e == patient {
			if reads++; reads == 2 {
				s.write(0, line("P-1", "allergy", `{"substance":"latex"}`))
			}
		}
		return nil
	}
	check(s.api.foldIn(t.Context(), &c, site))
	if reads < 2 {
		t.Fatal("the chain was read only once")
	}
	if judgedBefore := c.Fingerprint == before.Fingerprint; judgedBefore != (len(c.Patient.Allergies) == 0) {
		t.Errorf("it has the allergies %v; judged as it was before the allergy: %v", c.Patient.Allergies, judgedBefore)
	}
}

func TestAChartOfSeveralChainsSpeaksAsOfItsEarliestRead(t *testing.T) {
	own, other := event.Entity{Type: "Patient", Key: "P-1"}, event.Entity{Type: "patient", Key: "P-1"}
	early := server.Standing{State: server.CaughtUp, AsOf: time.Unix(10, 0), Unheard: []string{"amal"}, Except: []string{"bea"}, Stale: true}
	read := reading{other: {Standing: early}, own: {Standing: server.Standing{State: server.Whole, AsOf: time.Unix(11, 0)}}}
	if st, _ := read.standing(own); fmt.Sprint(st) != fmt.Sprint(early) {
		t.Errorf("got %+v", st)
	}
}
