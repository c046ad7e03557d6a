package truth

import "slices"

// judgeOutstanding weighs what is sure even while a slip stands, wristbands are unmerged, or an arrival or a discharge is
// still on paper. Each record is looked for on the wristband that it was typed on.
func (g *game) judgeOutstanding(p *playing, boards map[string]board) {
	charts := map[string]chart{}
	for _, a := range p.recorded {
		if a.Mistake || a.Person == 0 || misleads(a, p.recorded) {
			continue
		}
		h := hearing{g, p, apiChart, "the server, with paperwork outstanding,", facts{band: a.Band}}
		if slices.Contains([]Verb{Allergy, Transfuse, Order}, a.Verb) {
			if _, read := charts[a.Band]; !read {
				charts[a.Band] = g.apiChart(a.Band)
			}
			h.shows(charts[a.Band], a)
		}
		if a.Verb == Tourniquet && a.By != Outside { // the API's chart has no tasks
			on, shown := slices.Contains(tourniquetsOn(p.recorded), a), slices.Contains(g.open(a.By, a.Band).tourniquets(), p.ids[a.N])
			hearing{g, p, appChart, string(a.By), h.truth}.weigh("a tourniquet", shown == on, false, shown, on)
		}
		if showsInCare(a, p.recorded) {
			h.view = apiBoard
			h.weigh("in care", len(boards[""][a.Band]) > 0, false, false, true)
		}
	}
}

// shows weighs whether a chart has what one act left in force.
func (h hearing) shows(c chart, a Act) {
	recorded, id := h.story.recorded, h.story.ids[a.N]
	switch a.Verb {
	case Allergy:
		h.weigh("an allergy", slices.Contains(c.allergies(), a.What), false, c.allergies(), a.What)
	case Transfuse:
		wrong := slices.Contains(hazardsOf(a, recorded), "mismatch")
		grouped := slices.ContainsFunc(recorded, func(other Act) bool { return other.Verb == Register && other.Band == a.Band })
		h.weigh("wrong blood", !wrong || !grouped || c.alerted("mismatch"), false, "no hazard", "a hazard")
	case Order:
		_, open := nextDose(a, recorded)
		listed := slices.ContainsFunc(c.Orders, func(o shownOrder) bool { return o.ID == id && !o.Stopped })
		h.weigh("an open order", listed || !open || !showsInCare(a, recorded), c.needsSorting(), "nothing", a.What)
	}
}

// showsInCare reports whether an act needed the patient to be here, in a stay that no record says has ended, even by mistake.
func showsInCare(a Act, recorded []Act) bool {
	if !slices.Contains([]Verb{Register, Triage, Move, Vitals, Order, Dose, Transfuse, Tourniquet}, a.Verb) || a.Withheld {
		return false
	}
	return !slices.ContainsFunc(recorded, func(other Act) bool {
		if other.Mistake {
			return misleads(other, recorded) && (other.Verb == Discharge || other.Verb == Merge)
		}
		return other.Verb == Discharge && other.Person == a.Person && other.Stay >= a.Stay
	})
}
