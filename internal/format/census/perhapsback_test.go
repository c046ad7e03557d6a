package census_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

func TestAPatientWhoWasPerhapsBackIsListedForAWardThatHasSinceGivenCare(t *testing.T) {
	o := newOutage(true)
	o.write(1, -50*time.Minute, "discharge", `{"outcome":"home"}`)
	o.write(1, -20*time.Minute, "vitals", `{"pulse":80}`)
	for _, e := range o.made { // the earlier server had both
		seq := uint32(len(o.before) + 1)
		e.Position, e.Counts, e.Stamped = event.Position{Term: 1, Seq: seq}, []uint32{seq}, e.Time/1000
		o.before = append(o.before, e)
	}
	o.made = nil
	o.write(2, time.Minute, "vitals", `{"pulse":120}`)
	line, folded := o.lines(t, 2)
	if !slices.Contains(folded, "B") {
		t.Fatalf("a fold has %q", folded)
	}
	if !line.NeededBy("B") || line.NeededBy("C") {
		t.Errorf("the sequel has %q, and a fold %q", line.Wards, folded)
	}
}

func TestAPatientWhoIsBackInAPlaceWithNoPhonesIsListedForTheirLastWard(t *testing.T) {
	o := newOutage(true)
	o.write(1, -50*time.Minute, "discharge", `{"outcome":"home"}`)
	e := o.made[0]
	e.Position, e.Counts, e.Stamped = event.Position{Term: 1, Seq: 2}, []uint32{2}, e.Time/1000
	o.before, o.made, o.listed = append(o.before, e), nil, false
	o.write(2, time.Minute, "register", `{"ward":"theatre"}`).Seen.All = event.Spans{{Term: 1, From: 1, To: 2}}
	line, folded := o.lines(t, 2)
	if !slices.Contains(folded, "A") {
		t.Fatalf("a fold has %q", folded)
	}
	if !line.NeededBy("A") {
		t.Errorf("the sequel has %q, and a fold %q", line.Wards, folded)
	}
}

func TestOnlyAPatientWhoMayBeBackWithNoWardIsListedForEveryWard(t *testing.T) {
	for _, c := range []struct {
		ward                       string
		recalled, past, everywhere bool
	}{
		{ward: "", everywhere: true},
		{ward: "theatre", everywhere: true},
		{ward: "", recalled: true, past: true, everywhere: true},
		{ward: "", recalled: true},
		{ward: "C"},
		{ward: "C", recalled: true, past: true},
	} {
		e := newOutage(false).write(2, time.Minute, "register", fmt.Sprintf(`{"ward":%q}`, c.ward))
		e.Position, e.Counts = event.Position{Term: 2, Seq: 1}, []uint32{1}
		whole := census.TallyOf(outagePatient, []event.Entry{*e})
		if c.past {
			whole = whole.With(census.Tally{Held: event.Spans{{Term: 1, From: 1, To: 2}}})
		}
		sequel := census.NewSequel(clinic.Care{}, &census.List{})
		sequel.Staffed = wardsOfPhones[1:]
		sequel.Add(e, "B")
		list, err := sequel.Take(census.Edition{Term: 2, Number: 1}, nil, nil, func(event.Entity) (census.Tally, bool, error) { return whole, c.recalled, nil }, secret)
		if err != nil {
			t.Fatal(err)
		}
		if line := list.Lines[0]; line.NeededBy("A") != c.everywhere || !line.NeededBy("B") {
			t.Errorf("%+v: the wards are %q", c, line.Wards)
		}
	}
}
