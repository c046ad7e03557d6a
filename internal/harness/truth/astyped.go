package truth

import (
	"cmp"
	"maps"
	"slices"
)

// These name the API's chart and the app's board in the findings of judgeAsTyped.
const (
	typedChart = apiChart + ", as typed"
	typedBoard = appBoard + ", as typed"
)

// judgeAsTyped holds each wristband to its own records while a slip or paperwork stands. Nothing can show that a record was
// meant for another chart, or that one is still on paper, so the right answer is the one that would be true if none were.
func (g *game) judgeAsTyped(p *playing, boards map[string]board) {
	byBand := asTyped(p.recorded)
	for _, band := range slices.Sorted(maps.Keys(byBand)) {
		f, plain := plainStay(byBand[band])
		if !plain {
			continue
		}
		whole := g.apiChart(band)
		h := hearing{g, p, typedChart, "the server", f}
		h.chart(whole, f)
		h.flag(whole.row)
		for _, name := range phones {
			h.view, h.where = typedBoard, string(name)
			h.presence(name.ward(), boards[string(name)], whole.row)
			for _, r := range boards[string(name)][band] {
				h.line(r, whole.row)
			}
		}
	}
}

// asTyped gives the acts that stand on each wristband, slips included. A merge is on both of its wristbands.
func asTyped(recorded []Act) map[string][]Act {
	byBand := map[string][]Act{}
	for _, a := range recorded {
		stands := misleads(a, recorded)
		if a.Verb == Correct || a.Verb == SplitOff || a.Person == 0 || a.Mistake && !stands {
			continue
		}
		if a.Verb == Merge {
			byBand[a.What] = append(byBand[a.What], a)
		}
		if a.Astray != "" && stands {
			a.Band, a.Stay = a.Astray, 1
		}
		byBand[a.Band] = append(byBand[a.Band], a)
	}
	return byBand
}

// plainStay gives the facts that one wristband's acts tell, if they tell of one stay with nothing amiss. It must begin with a
// registration, and have no merge, no care after its discharge, and no dose or stop whose order is elsewhere.
func plainStay(acts []Act) (_ facts, plain bool) {
	slices.SortFunc(acts, func(a, b Act) int { return cmp.Or(cmp.Compare(a.Done, b.Done), a.N-b.N) })
	first := acts[0]
	for i, a := range acts {
		lacksOrder := (a.Verb == Dose || a.Verb == Stop) && !slices.ContainsFunc(acts, func(order Act) bool { return order.N == a.Of })
		if a.Arrives != (i == 0) || a.Stay != first.Stay || a.Verb == Merge || a.Verb == Discharge && i < len(acts)-1 || lacksOrder {
			return facts{}, false
		}
		acts[i].Stay = 1
	}
	f, whole := personFacts(acts)
	return f, whole && first.Verb == Register
}
