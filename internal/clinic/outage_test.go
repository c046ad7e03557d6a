package clinic_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

var categories = []string{"green", "yellow", "red"}

// An outage is one patient's triages while there was no server, as they were stamped afterwards.
type outage struct {
	*clinictest.Story
	categories []string // of each entry
	truth      string   // of the one that was really written last
}

// drawOutage has three phones write 2 to 4 triages over 20 minutes, and then upload in any order.
// One phone in ten has a clock that is wrong by up to an hour.
func drawOutage(r *rand.Rand) outage {
	o := outage{Story: clinictest.New()}
	type triage struct {
		at       time.Duration
		category string
	}
	minutes := r.Perm(20)[:2+r.IntN(3)]
	slices.Sort(minutes)
	var outboxes [3][]triage
	for _, minute := range minutes {
		o.truth = categories[r.IntN(3)]
		phone := r.IntN(3)
		outboxes[phone] = append(outboxes[phone], triage{time.Duration(minute) * time.Minute, o.truth})
		o.Offline(event.PhoneID(phone + 1))
	}
	start := o.Now
	for _, phone := range r.Perm(3) {
		var skew time.Duration
		if r.IntN(10) == 0 {
			skew = time.Duration(r.IntN(121)-60) * time.Minute
		}
		for _, t := range outboxes[phone] {
			o.Now = start.Add(t.at + skew)
			o.Write(event.PhoneID(phone+1), "P", "triage", `{"category":%q}`, t.category)
			o.categories = append(o.categories, t.category)
		}
	}
	return o
}

// The log compares the fold with the two simpler rules that journal/conflicts.md weighs it against.
func TestNoOutageLowersATriageInSilence(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	tally := map[string]int{}
	for range 10_000 {
		o := drawOutage(r)
		p := patient(t, o.Story, "P")
		newest := slices.MaxFunc(o.Entries, func(a, b event.Entry) int { return cmp.Compare(a.Time, b.Time) })
		for rule, shown := range map[string]string{
			"last stamped": o.categories[len(o.categories)-1],
			"latest clock": o.categories[newest.Position.Seq-1],
			"fold":         p.Triage.Category,
		} {
			if off := slices.Index(categories, shown) - slices.Index(categories, o.truth); off < 0 {
				tally[rule+": too low"]++
			} else if off > 0 {
				tally[rule+": too high"]++
			}
		}
		if p.Triage.Disputed {
			tally["fold: alerts"]++
		} else if p.Triage.Category != o.truth {
			t.Fatalf("shown as %s with no alert, but last triaged %s", p.Triage.Category, o.truth)
		}
	}
	t.Log(tally)
	equal(t, "times that the fold was too low", tally["fold: too low"], 0)
}
