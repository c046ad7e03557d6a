package judge

import (
	"slices"
	"strings"
	"testing"

	"lifeboat/check/record"
)

// An outage is a small, sound record with no server, with handles for planting a fault in it. Phone a records two doses
// at 1 s and 2 s, which are copied, and stops at 10 s. App b looks at 5 s and at 40 s. A trial rebuild lacks a and c.
type outage struct {
	copied      [2]*record.Told
	early, late *record.Screen
	absence     *record.Absence
	trial       *record.View
}

func newOutage() *outage {
	o := &outage{
		early:   &record.Screen{Entity: "patient/1", PlainlyDue: true},
		late:    &record.Screen{Entity: "patient/1"},
		absence: &record.Absence{Phone: "a", Length: 40_000},
		trial:   &record.View{Source: record.Trial, State: record.CaughtUp, Absent: []string{"a", "c"}, Unheard: []string{"a", "c"}},
	}
	for i, id := range []string{"a-boot-1", "a-boot-2"} {
		o.copied[i] = &record.Told{Ref: id, ID: id, State: record.Copied}
		o.early.IDs = append(o.early.IDs, id)
		o.late.IDs = append(o.late.IDs, id)
		add(o.trial, record.Line{ID: id, Position: position(i + 1), Author: "a", Digest: id})
	}
	return o
}

func (o *outage) judge() *Verdict {
	var records []record.Record
	for i, copied := range o.copied {
		at := int64(i+1) * 1000
		records = append(records,
			record.Record{At: at, Who: "a", Sent: &record.Sent{Ref: copied.Ref, Author: "a", Entities: []string{"patient/1"}, Digest: copied.ID}},
			record.Record{At: at, Told: &record.Told{Ref: copied.Ref, ID: copied.ID, State: record.Local}},
			record.Record{At: at, Told: copied})
	}
	v := Judge(append(records,
		record.Record{At: 5_000, Who: "b", Screen: o.early},
		record.Record{At: 9_000, Calm: &record.Calm{Length: 9_000, NoServer: true}},
		record.Record{At: 40_000, Who: "b", Screen: o.late},
		record.Record{At: 50_000, Absence: o.absence},
		record.Record{At: 60_000, View: o.trial}))
	delete(v.Claims, endsWhole) // this record ends in the outage
	return v
}

func TestEachClaimAboutAnOutageCatchesItsFaultAndNoOther(t *testing.T) {
	for name, c := range map[string]struct {
		plant  func(*outage)
		breaks []Claim
	}{
		"nothing went wrong":         {func(*outage) {}, nil},
		"a copied write is lost":     {func(o *outage) { drop(o.trial, 1) }, []Claim{copiedOutlivesAnyTwo}},
		"a write was not yet copied": {func(o *outage) { drop(o.trial, 1); o.copied[1].State = record.Local }, nil},
		"two writes are swapped":     {func(o *outage) { swap(o.trial, 0, 1) }, []Claim{copiedInOrder}},
		"a write comes twice":        {func(o *outage) { add(o.trial, *o.trial.Lines[1]) }, []Claim{listedOnce, noMoreThan}},
		"a holder alters a body":     {func(o *outage) { o.trial.Lines[0].Digest = "other" }, []Claim{unaltered}},
		"the author counts as heard": {func(o *outage) { o.trial.Unheard = []string{"c"} }, []Claim{authorStaysUnheard}},
		"the server says whole":      {func(o *outage) { o.trial.State = record.Whole }, []Claim{authorStaysUnheard}},

		"a dose is not shown after 2,001 ms": {func(o *outage) { o.early.IDs, o.early.Took = o.early.IDs[:1], 999 }, []Claim{shownPromptly}},
		"a dose is not shown after 2,000 ms": {func(o *outage) { o.early.IDs, o.early.Took = o.early.IDs[:1], 1000 }, nil},
		"no screen was read in time":         {func(o *outage) { o.early.Took = 5000 }, []Claim{shownPromptly}},
		"a dose is shown twice":              {func(o *outage) { o.late.IDs = append(o.late.IDs, o.late.IDs[0]) }, []Claim{shownOnce}},
		"a dose is on another's chart":       {func(o *outage) { o.late.Entity = "patient/2" }, []Claim{shownOnce}},
		"an app that doubts lacks a dose":    {func(o *outage) { o.late.IDs = nil }, nil},
		"an app that is sure lacks a dose":   {func(o *outage) { o.late.IDs, o.late.PlainlyDue, o.absence.Length = nil, true, 0 }, []Claim{dueIsInformed}},
		"an app is sure after 25,001 ms":     {func(o *outage) { o.late.PlainlyDue, o.absence.Length = true, 35_001 }, []Claim{absenceDoubted}},
		"an app is sure after 25,000 ms":     {func(o *outage) { o.late.PlainlyDue, o.absence.Length = true, 35_000 }, nil},
	} {
		o := newOutage()
		c.plant(o)
		if broken := o.judge().Broken(); !slices.Equal(broken, c.breaks) {
			t.Errorf("%s: it broke %v, want %v", name, broken, c.breaks)
		}
	}
}

func TestAVerdictNamesThePromisesAboutAnOutage(t *testing.T) {
	var printed strings.Builder
	newOutage().judge().Print(&printed)
	for _, heading := range []string{"11. Copied with no server", "12. Seen with no server"} {
		if !strings.Contains(printed.String(), heading) {
			t.Errorf("the verdict lacks %q:\n%s", heading, &printed)
		}
	}
}
