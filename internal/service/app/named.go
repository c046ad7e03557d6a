package app

import (
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// What a server saved in its last seconds may have no author to post it. The phones that hold such records name them, by
// topic. This file has the screens and forms doubt what those could change, and has the app fetch them.

// repostedWithin is how long a named record is left to its author, who posts it again if it is in reach. At a busy site, to
// fetch them at once would take the air from every phone's first copies.
const repostedWithin = 5 * time.Second

// named is what an app with no server knows of those.
type named struct {
	posts        stretch.Ranges // every post that has come since the app started
	lackingSince time.Time      // zero while the screens lack none
	overdue      event.Position // the last that they lack, and that no author is likely to post
}

// unmet keeps those of some named records that have come neither in a run nor as a post.
func (a *App) unmet(records []wire.Outside) []wire.Outside {
	return slices.DeleteFunc(records, func(o wire.Outside) bool {
		return a.files().HasPassed(o.Position) || a.named.posts.Has(o.ID)
	})
}

// lacksNamedOn reports whether an app with no server lacks a named record of some topics of many charts.
func (a *App) lacksNamedOn(engine phone.Status, topics ...post.Topic) bool {
	if serving(engine) {
		return false
	}
	var records []wire.Outside
	a.view(func(v *live.View) {
		for _, topic := range topics {
			records = append(records, v.Outside(topic)...)
		}
	})
	return len(a.unmet(othersOnly(records, engine))) > 0
}

// othersOnly leaves out the phone's own writes, which the app filed as it made them.
func othersOnly(records []wire.Outside, engine phone.Status) []wire.Outside {
	return slices.DeleteFunc(records, func(o wire.Outside) bool { return o.ID.Phone == engine.Self.Phone })
}

// noticeNamed works out how far the app must fetch. Only each author's last record on a topic is named, so it takes all up to there.
func (a *App) noticeNamed(engine phone.Status) {
	var records []wire.Outside
	a.host.Do(func(p *phone.Phone, now clock.Now) { records = p.Mesh().ViewAt(now).OutsideOnScreens() })
	n, before := &a.named, a.named.overdue
	if records = a.unmet(othersOnly(records, engine)); len(records) == 0 {
		n.lackingSince = time.Time{}
	} else if n.lackingSince.IsZero() {
		n.lackingSince = time.Now()
	}
	n.overdue = event.Position{}
	for _, o := range records {
		if (o.ID.Phone == 0 || since(n.lackingSince) >= repostedWithin) && n.overdue.Before(o.Position) {
			n.overdue = o.Position
		}
	}
	if n.overdue != before {
		a.version++
	}
}
