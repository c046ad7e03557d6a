package app

import (
	"maps"
	"slices"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/event"
)

// overtaken is the charts with an entry that may have been stamped after a later one of its phone. A sync brings such an
// entry without its place, and the link between the phone's boots is seldom on the chart, so the server is asked.
type overtaken struct {
	unplaced map[event.Entity]event.Position // for each of their chains, the last such entry
	answered map[event.Entity]event.Position // how far the server's last answer went
	unlooked map[event.Entity][]event.Entity // the chains of each chart that was folded under an early list, by its first
}

// noticeOvertaken looks through the chains of a chart that has just been folded. A server that is rebuilding could
// not settle the matter, so under its lists that waits.
func (a *App) noticeOvertaken(chains []event.Entity) {
	o := &a.behind.overtaken
	if a.listed.early != nil {
		if o.unlooked == nil {
			o.unlooked = map[event.Entity][]event.Entity{}
		}
		o.unlooked[chains[0]] = chains
		return
	}
	at := a.files().Overtaken(chains)
	for _, chain := range chains {
		if o.answered[chain].Before(at) {
			if o.unplaced == nil {
				o.unplaced = map[event.Entity]event.Position{}
			}
			o.unplaced[chain] = at
			a.behind.settled = false
		}
	}
}

// noteAnswer does not count that of a server which is rebuilding, since it may still lack the link.
func (o *overtaken) noteAnswer(chart phone.Chart) {
	if chart.Standing == rebuilding {
		delete(o.answered, chart.Entity)
		return
	}
	if o.answered == nil {
		o.answered = map[event.Entity]event.Position{}
	}
	o.answered[chart.Entity] = chart.Through
	if !chart.Through.Before(o.unplaced[chart.Entity]) {
		delete(o.unplaced, chart.Entity)
	}
}

// inDoubtOfOrder gives the chains to ask for. During a rebuild they wait, lest a worse order replace a good one.
func (a *App) inDoubtOfOrder() []event.Entity {
	if a.behind.losses.since.standing == rebuilding {
		return nil
	}
	unlooked := a.behind.overtaken.unlooked
	a.behind.overtaken.unlooked = nil
	for _, chains := range unlooked {
		a.noticeOvertaken(chains)
	}
	return slices.Collect(maps.Keys(a.behind.overtaken.unplaced))
}
