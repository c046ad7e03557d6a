package app

import (
	"maps"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/live"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// This file puts on the screens what colleagues write while there is no server. unheard.go says what may be missing from
// that, and stamped.go hands those records over to the next server's history.

// posted is the state of a colleague's record that has come with no stamp.
const posted event.State = "posted"

// view calls f with the engine's live view to itself.
func (a *App) view(f func(*live.View)) {
	a.host.Do(func(p *phone.Phone, now clock.Now) { f(p.Mesh().ViewAt(now)) })
}

func (a *App) inTouch() (inTouch bool) {
	a.view(func(v *live.View) { inTouch = v.InTouch() })
	return inTouch
}

// keepSubscribed follows the board and the open chart. With a server, it is enough that the engine knows the app is open.
func (a *App) keepSubscribed(engine phone.Status) {
	if a.pace.subscribed == 0 || !serving(engine) && a.pace.subscribed != a.version {
		a.subscribe()
	}
}

func (a *App) subscribeIfServerless() {
	if !serving(a.host.Status()) {
		a.subscribe()
	}
}

// subscribe tells the engine which topics the screens rest on.
func (a *App) subscribe() {
	a.pace.subscribed = a.version
	var sub live.Subscription
	for _, chart := range slices.Concat(a.checking, a.open.entities) {
		sub.Urgent = append(sub.Urgent, topics.Care(chart)...)
		if record.TypeOf(chart) == record.PatientType {
			sub.Urgent = append(sub.Urgent, topics.Observations(chart))
		}
	}
	sub.Topics = []post.Topic{topics.Ward(a.board.Ward)}
	wards := map[string]bool{a.board.Ward: true}
	charts := a.needed()
	for _, chart := range slices.Concat(a.checking, a.open.entities) {
		charts[chart] = true
	}
	for chart := range charts {
		if record.TypeOf(chart) == record.PatientType {
			sub.Topics = append(sub.Topics, topics.BoardRow(chart)...)
			for _, ward := range a.wardsOf([]event.Entity{chart}) {
				wards[ward] = true
			}
		}
	}
	chains := slices.Collect(maps.Keys(charts))
	visitors := a.visitorsOf(chains)
	for _, s := range a.openersOf(chains) { // one that is long gone may come back
		visitors = append(visitors, s.Phone)
	}
	for _, member := range a.staffOf(slices.Collect(maps.Keys(wards)), visitors) {
		sub.Phones = append(sub.Phones, member.Phone)
		sub.Topics = append(sub.Topics, topics.TriagesBy(member.Phone))
	}
	sub.Topics = append(sub.Topics, topics.Patients, topics.Blood)
	for _, chart := range a.files().Left() { // they may come back, and until then they get no posts
		sub.Topics = append(sub.Topics, topics.Care(chart)...)
	}
	a.view(func(v *live.View) { v.Subscribe(sub) })
}

// filePosts puts colleagues' writes on their charts, and any of this phone's own that it no longer has.
func (a *App) filePosts() {
	var writes []event.Event
	a.view(func(v *live.View) { writes = v.TakeArrived() })
	if len(writes) == 0 || a.chartsErased {
		return
	}
	self := a.host.Status().Self
	ours := func(e *event.Entry, entity int) bool {
		var author roster.Member
		a.host.Do(func(p *phone.Phone, _ clock.Now) { author, _ = p.Roster().Member(e.ID.Phone) })
		numbered := *e
		if record.KindOf(e.Kind) == record.KindRegister { // a server would most likely number it first
			numbered.Counts = slices.Repeat([]uint32{1}, len(e.Entities))
		}
		return keeps(&numbered, entity, author, self)
	}
	for _, e := range writes {
		a.lastPosts[e.ID.Phone] = max(a.lastPosts[e.ID.Phone], e.Time)
		own := e.ID.Phone == self.Phone
		if own && a.inOutbox(e.ID) || a.shutOut(e.ID) || !a.files().FilePost(e, now(), ours) {
			continue
		}
		if own {
			a.files().NoteOwnPost(e.ID)
		}
		a.saving.unsaved = true
		a.version++
	}
}

func (a *App) inOutbox(id event.ID) (found bool) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { _, found = p.OwnWrite(id) })
	return found
}
