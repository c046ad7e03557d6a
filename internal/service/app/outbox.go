package app

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// This file keeps the charts in step with the engine's outbox, which alone says how far a write has got.

// ownWrites is what the app knows of the phone's writes, beyond the chart cache's list of them.
type ownWrites struct {
	self        event.PhoneID
	last        phone.Notice        // how far the latest has got
	lastPicture event.Entity        // that it names, if it is a photo
	lost        []event.ID          // those that the outbox has lost, and that no chart has
	described   map[event.ID]Notice // see noticeOf
	followed    int                 // the app's version at the last followOutbox
}

// unsaved lists the outbox, without reading its writes.
func (a *App) unsaved() (writes []phone.Progress) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { writes = p.Unsaved() })
	return writes
}

func (a *App) ownWrite(id event.ID) (e event.Event, ok bool) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { e, ok = p.OwnWrite(id) })
	return e, ok
}

func (a *App) saved(id event.ID, at event.Position) (saved bool) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { saved = p.Saved(id, at) })
	return saved
}

// fileOutbox gives a chart cache that has just been opened the writes that it may lack. Pictures are shown from the outbox.
func (a *App) fileOutbox() {
	if a.host == nil {
		return
	}
	for _, w := range a.unsaved() {
		listed, known := a.chartCache.Writes()[w.ID]
		if known && (listed.Withdrawn || !slices.ContainsFunc(listed.Entities, record.Folded)) {
			continue
		}
		if e, ok := a.ownWrite(w.ID); ok && slices.ContainsFunc(e.Entities, record.Folded) {
			a.chartCache.RefileWrite(e, now())
		} else if ok {
			a.chartCache.ListWrite(&e)
		}
	}
	a.followOutbox()
}

// followOutbox takes off the charts the writes that count for nothing, and gives the engine back any that it has lost.
func (a *App) followOutbox() {
	files := a.files()
	inOutbox := map[event.ID]bool{}
	for _, w := range a.unsaved() {
		inOutbox[w.ID] = true
		switch {
		case w.Verdict.Final():
			files.WithdrawWrite(w.ID)
		case w.Unreadable:
			a.restore(files.CopyOf(w.ID).Event)
		case files.Writes()[w.ID].Withdrawn: // it has been accepted after all
			if e, ok := a.ownWrite(w.ID); ok {
				files.FileWrite(e, now())
			}
		}
	}
	a.ownWrites.lost = nil
	for id, w := range files.Writes() {
		if !inOutbox[id] && !w.Withdrawn {
			a.accountFor(id)
		}
	}
	a.ownWrites.followed = a.version
}

// accountFor settles a listed write that is not in the outbox.
func (a *App) accountFor(id event.ID) {
	if a.saved(id, event.Position{}) {
		a.files().UnlistWrite(id)
	} else if found := a.files().CopyOf(id); found.Body != nil {
		a.restore(found.Event)
	} else if a.saved(id, found.Position) {
		a.files().UnlistWrite(id)
	} else {
		a.ownWrites.lost = append(a.ownWrites.lost, id)
	}
}

func (a *App) restore(e event.Event) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { p.Restore(e) })
}

// labels gives the states that the screens show for the phone's own writes.
type labels struct {
	unsaved  map[event.ID]event.State
	pictures map[event.Entity]event.State // those that are not safe; empty for one that is lost
}

func (a *App) labels(engine phone.Status) labels {
	l := labels{unsaved: map[event.ID]event.State{}, pictures: map[event.Entity]event.State{}}
	shared := a.shared(engine)
	for _, w := range a.unsaved() {
		l.unsaved[w.ID] = shownState(w, engine, shared)
	}
	for id, w := range a.files().Writes() {
		if w.Entities[0].Type == pictureType && (l.unsaved[id] != "" || !a.saved(id, event.Position{})) {
			l.pictures[w.Entities[0]] = l.unsaved[id]
		}
	}
	return l
}

// withPicture gives a photo whose record is safe the state of its picture, which may wait long for room.
func (l labels) withPicture(state event.State, picture event.Entity) event.State {
	if its, unsafe := l.pictures[picture]; unsafe && (state == event.Safe || state == event.Copied || state == onTooFew) {
		return its
	}
	return state
}

// lastState is how far the latest write has got.
func (a *App) lastState(engine phone.Status) event.State {
	w := &a.ownWrites
	state := w.last.State
	if state == event.Local && a.shared(engine).Has(w.last.ID) {
		state = onTooFew
	}
	if w.lastPicture == (event.Entity{}) || a.chartCache == nil {
		return state
	}
	return a.labels(engine).withPicture(state, w.lastPicture)
}

// unlessOwn gives nil for a write that was just made on this phone, which is no news to its author.
func (a *App) unlessOwn(e *event.Entry) *event.Entry {
	if e != nil && a.chartCache.Writes()[e.ID].Entities != nil {
		return nil
	}
	return e
}
