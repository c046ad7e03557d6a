package truth

import (
	"slices"

	"lifeboat/internal/model/event"
)

// sortOut has staff answer To sort truthfully, once every story has ended. The charts that they change are judged again,
// with that excuse gone.
func (g *game) sortOut() {
	const mostPresses = 3 // one answer can bring up another question
	for range mostPresses {
		pressed := false
		for _, p := range g.stories {
			for _, f := range factsOf(p.recorded) {
				if !p.failed && g.answerToSort(p, f) {
					p.judged, pressed = 0, true
				}
			}
		}
		if !pressed {
			return
		}
		g.settle()
		g.settle()
		g.judgeScreens()
	}
}

// answerToSort presses one of the two buttons, if either is true of every record that is listed.
func (g *game) answerToSort(p *playing, f facts) (pressed bool) {
	if !p.toSort {
		return false
	}
	name := Writer(f.ward + "1")
	c := g.open(name, f.band)
	if len(c.ToSort) == 0 {
		return false
	}
	item := c.ToSort[0]
	ended, answers := p.stayOf(item.Earlier), []string{}
	for _, id := range item.Records {
		switch stay := p.stayOf(id); {
		case stay == 0 || ended == 0:
			return false
		case stay == ended:
			answers = append(answers, item.Earlier.String())
		case stay == ended+1 && stay == len(f.stays):
			answers = append(answers, item.Later)
		default:
			return false
		}
	}
	if len(asSet(answers)) != 1 {
		return false
	}
	w := write{Entity: patient(c.survivor()), Kind: "filing", Body: fields{"records": item.Records, "stay": answers[0]}}
	g.devices[name].call("write", w)
	g.logf("%-3s files %v", name, w.Body)
	g.verdict.Sorted++
	return true
}

// stayOf gives the true stay of a record, or zero if no act wrote it. The arrival that a form adds comes just before its act.
func (p *playing) stayOf(id event.ID) int {
	next := id
	next.Counter++
	for _, written := range []event.ID{id, next} {
		if i := slices.IndexFunc(p.recorded, func(a Act) bool { return p.ids[a.N] == written }); i >= 0 {
			return p.recorded[i].Stay
		}
	}
	return 0
}
