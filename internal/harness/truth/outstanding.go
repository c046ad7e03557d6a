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
		if a.Verb == Allergy {
			if _, read := charts[a.Band]; !read {
				charts[a.Band] = g.apiChart(a.Band)
			}
			shown := charts[a.Band].allergies()
			h.weigh("an allergy", slices.Contains(shown, a.What), false, shown, a.What)
		}
		if showsInCare(a, p.recorded) {
			h.view = apiBoard
			h.weigh("in care", len(boards[""][a.Band]) > 0, false, false, true)
		}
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
