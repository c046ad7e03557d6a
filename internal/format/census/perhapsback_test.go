package census_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/harness/knownbug"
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
	knownbug.Expect(t, "N2611", line.NeededBy("A"), "the sequel has %q, and a fold %q", line.Wards, folded)
}
