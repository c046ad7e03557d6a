package app

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/format/post"
	"lifeboat/internal/model/event"
)

// A worklist and Find show where other wards' patients are. With no server, only each chart's own posts say that, and
// they would fill a busy site's air if every app took them all. So an app takes them for the rows that such a list is showing.

// glances has the charts that those lists have shown with no server, and when each was last drawn.
type glances map[event.Entity]time.Time

// glanceAt has an app with no server follow some charts for a while. It reports whether their rows may still be out of date.
func (a *App) glanceAt(charts []event.Entity) (stale bool) {
	engine := a.host.Status()
	if serving(engine) || !a.inTouch() {
		return false // the list's own sentence stands
	}
	if a.glances == nil {
		a.glances = glances{}
	}
	var followed []post.Topic
	for _, chart := range charts {
		followed = append(followed, topics.Bedside(chart))
		if _, known := a.glances[chart]; !known {
			a.pace.subscribed = 0
		}
		a.glances[chart] = time.Now()
		stale = stale || a.others.awaitsFold(chart)
	}
	a.view(func(v *live.View) {
		stale = stale || slices.ContainsFunc(followed, func(topic post.Topic) bool { return !v.Covers(topic) })
	})
	return stale || a.lacksNamedOn(engine, followed...)
}

// relabelPosted puts right the cards of those of some charts that have posts, and that neither the board nor a server's list
// will. A card takes each move as it arrives, though it may be planned, late or struck. It reports whether there were any.
func (a *App) relabelPosted(charts []event.Entity) (some bool) {
	if serving(a.host.Status()) {
		return false
	}
	for _, chart := range charts {
		if !a.files().HasPosts(chart) || a.board.shows(chart) {
			continue
		}
		family, _ := a.site().Family(chart.Key) // reading the chart cache cannot fail
		relabel(family, a.files())
		some = true
	}
	return some
}

// current gives the charts that are still on a screen, and forgets the rest.
func (g glances) current() map[event.Entity]bool {
	maps.DeleteFunc(g, func(_ event.Entity, drawn time.Time) bool { return since(drawn) > otherWardsKept })
	charts := make(map[event.Entity]bool, len(g))
	for chart := range g {
		charts[chart] = true
	}
	return charts
}
