package truth

import (
	"slices"

	"lifeboat/internal/model/event"
)

// shocked marks vital signs that any score must flag. All others are normal.
const shocked = "shocked"

// The volumes of a drink and of a transfusion, in ml.
const (
	drinkML       = 100
	transfusionML = 250
)

// bedside adds tourniquets, vital signs and drinks, each at the time of some other care and typed with it.
func (d *drawing) bedside() {
	for _, beside := range slices.Clone(d.Acts) {
		if beside.Mistake || beside.Band == d.band(mistyped) || !slices.Contains([]Verb{Triage, Move, Order}, beside.Verb) {
			continue
		}
		a := Act{Done: beside.Done, Typed: beside.Typed, By: beside.By, Band: beside.Band, Person: beside.Person, Stay: beside.Stay, Ward: beside.Ward}
		switch d.IntN(8) {
		case 0:
			a.Of = d.add(a.doing(Tourniquet, "")).N
			if d.chance(0.5) {
				d.add(a.doing(Release, ""))
			}
		case 1, 2:
			d.add(a.doing(Vitals, pick(d.Rand, shocked, "")))
		case 3:
			d.add(a.doing(Drink, ""))
		}
	}
}

// tourniquetsOn gives those of some acts that put on a tourniquet which none of the others releases.
func tourniquetsOn(acts []Act) []Act {
	return slices.DeleteFunc(slices.Clone(acts), func(a Act) bool {
		return a.Verb != Tourniquet || slices.ContainsFunc(acts, func(b Act) bool { return b.Verb == Release && b.Of == a.N })
	})
}

func (h hearing) flag(r row) {
	if h.truth.inCare() {
		h.weigh("flag", (r.Flag != nil) == h.truth.shocked, h.staysInDoubt(r) || r.alerted("order", "clock"), r.Flag != nil, h.truth.shocked)
	}
}

func (h hearing) tourniquets(c chart) {
	var want []event.ID
	for _, a := range h.truth.tourniquets {
		want = append(want, h.story.ids[a.N])
	}
	got := c.tourniquets()
	slices.SortFunc(got, event.ID.Compare)
	slices.SortFunc(want, event.ID.Compare)
	h.weigh("tourniquets", slices.Equal(got, want), false, got, want)
}

// judgePapers holds the summary and the fluid balance that a phone gives to the truth.
func (g *game) judgePapers(p *playing, name Writer, f facts) {
	d := g.devices[name]
	paper := decode[struct {
		chart
		Blood []struct{}
	}](g.fault.apply(appPaper, d.call("paper", f.band)))
	h := hearing{g, p, appPaper, string(name), f}
	h.row(paper.row)
	h.hazards(paper.row)
	h.tourniquets(paper.chart)
	h.weigh("transfusions", len(paper.Blood) == f.transfusions, h.staysInDoubt(paper.row), len(paper.Blood), f.transfusions)

	h.view = appFluids
	got, want := 0, f.transfusions*transfusionML+f.drinks*drinkML
	sheet := decode[struct {
		Fluids  []struct{ In int }
		InDoubt int `json:"fluids_in_doubt"`
	}](g.fault.apply(appFluids, d.call("flowsheet", fields{"key": f.band})))
	for _, day := range sheet.Fluids {
		got += day.In
	}
	marked := max(got-want, want-got) <= sheet.InDoubt*drinkML // the mark excuses only as many drinks as it counts
	h.weigh("fluids in", got == want, marked || h.staysInDoubt(paper.row), got, want)
}
