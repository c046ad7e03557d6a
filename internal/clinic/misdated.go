package clinic

import (
	"slices"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/tasks"
)

// mostMisdatedSets is how many sets of vital signs from wrong clocks are tried in other places, the last to be listed.
const mostMisdatedSets = 8

// worstOrder takes vital signs in order of care, and gives them in whichever order that wrong clocks allow has the highest
// flag. It also gives the sets whose place decides the flag.
func (p person) worstOrder(ordered record.History) (worst, deciding record.History) {
	var doubtful record.History
	for _, r := range ordered {
		if r.OrderInDoubt() {
			doubtful = append(doubtful, r)
		}
	}
	if len(doubtful) == 0 {
		return ordered, nil
	}
	table := earlywarning.TableOf(p.family.site.Scores)
	who, _ := p.Details(p.stays)
	type flag struct{ level, points int }
	flagOf := func(vitals record.History) flag {
		score := table.Score(who, earlywarning.Latest(vitals))
		return flag{slices.Index([]earlywarning.Level{earlywarning.Medium, earlywarning.High}, score.Level), score.Points}
	}
	first := flagOf(ordered)
	worst, highest := ordered, first
	var moved record.History
	for _, r := range slices.Backward(record.Tail(doubtful, mostMisdatedSets)) { // one cannot pass its phone's next
		for _, other := range p.Knowledge.OtherOrders(worst, r) {
			tried := flagOf(other)
			switch rise := tried.level - highest.level; {
			case rise > 0 || rise == 0 && tried.points > highest.points: // two sets may add up to a flag
				worst, highest, moved = other, tried, append(moved, r)
			case rise < 0:
				deciding = append(deciding, r)
			}
		}
	}
	if highest.level == first.level {
		return ordered, deciding
	}
	return worst, append(deciding, moved...)
}

// raiseMisdated raises each record whose wrong clock could change a dose, the flag or a task of a patient in care.
func (p person) raiseMisdated(in *record.Inbox, sum Summary, list *drugs.List) {
	if sum.Discharged != "" || !slices.ContainsFunc(p.History, (*record.Record).OrderInDoubt) {
		return
	}
	deciding := p.orderedVitals().deciding
	doses := map[*record.Record]bool{}
	for _, r := range list.Misdated() {
		doses[r] = true
	}
	for _, r := range p.History {
		opens := func(t tasks.Task) bool { return t.Record == r.ID }
		if slices.Contains(deciding, r) || r.TimeInDoubt() && (doses[r] || slices.ContainsFunc(sum.Open.Recorded, opens)) {
			in.RaiseMisdated(r, Describe)
		}
	}
}
