package surge

import (
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/stays"
)

func TestEveryWayOfWritingABedNamesIt(t *testing.T) {
	wards, err := ParseBeds("B: 1-9, corridor 1-2\n3: 1-2, 31\nC: C1, C2, 2")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range [][3]string{
		{"B", "bed 6", "6"}, {"b", "B2", "2"}, {"Ward B", "B-02", "2"}, {"B", "Bed no. 6", "6"}, {"B", "سرير ٦", "6"}, {"B", "lit 6", "6"},
		{"B", "corridor-1", "corridor 1"}, {"3", "31", "31"}, {"3", "3-1", "1"}, {"C", "1", "c1"}, {"C", "C2", "c2"}, {"C", "2", "2"},
		{"B", "bay 2", ""}, {"B", "A2", ""},
	} {
		if key, listed := wards.Key(stays.Place{Ward: c[0], Bed: c[1]}); listed != (c[2] != "") || listed && key.Bed != c[2] {
			t.Errorf("%q gives %+v, listed: %v", c, key, listed)
		}
	}
}

func TestTheQueueForTheatreHasNobodyWhoIsThereOrTriagedBlack(t *testing.T) {
	for _, c := range []struct {
		kind, body string
		queued     int
	}{
		{"move", `{"ward":"Theatre 2"}`, 0}, {"move", `{"ward":"غرفة العمليات"}`, 0}, {"move", `{"ward":"Bloc opératoire"}`, 0},
		{"triage", `{"category":"black"}`, 0}, {"move", `{"ward":"Theatre holding"}`, 1}, {"triage", `{"category":"grey"}`, 1},
	} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"ward":"A","admit":true}`)
		s.Write(1, "P", "task", `{"task":"theatre","due":%d}`, s.Now.UnixMilli())
		s.Write(1, "P", c.kind, "%s", c.body)
		sum, err := clinic.Site{Read: s.Read}.Summary("P")
		if got := len(Survey([]*clinic.Summary{&sum}, nil, s.Now.UnixMilli()).Theatre); err != nil || got != c.queued {
			t.Errorf("after %s the queue has %d: %v", c.body, got, err)
		}
	}
}
