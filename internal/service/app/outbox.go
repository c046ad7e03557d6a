package app

import (
	"maps"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/stretch"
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
	unfollowed  map[event.ID]bool   // those that followOutbox has yet to settle
	opposed     map[event.ID]bool   // those that a server keeps out, and that are not dismissed; nil until they are first listed
	followed    int                 // the app's version at the last followOutbox
}

// unsaved lists the outbox, without reading its writes.
func (a *App) unsaved() (writes []phone.Progress) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { writes = p.Unsaved() })
	return writes
}

func (a *App) progressOf(id event.ID) (w phone.Progress, unsaved bool) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { w, unsaved = p.ProgressOf(id) })
	return w, unsaved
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
	a.ownWrites.opposed = nil
	a.followOutbox()
}

// noteOutboxChanges asks the engine which writes have changed, so that the others cost nothing.
func (a *App) noteOutboxChanges() {
	own := &a.ownWrites
	var changed []event.ID
	var all bool
	a.host.Do(func(p *phone.Phone, _ clock.Now) { changed, all = p.TakeOutboxChanges() })
	if all || own.opposed == nil {
		own.opposed = map[event.ID]bool{}
		for _, w := range a.unsaved() {
			own.noteChange(w.ID, w)
		}
		if a.chartCache != nil {
			for id := range a.chartCache.Writes() {
				own.unfollowed[id] = true
			}
		}
		return
	}
	for _, id := range changed {
		w, _ := a.progressOf(id)
		own.noteChange(id, w)
	}
}

// noteChange is given a zero Progress for a write that has left the outbox.
func (own *ownWrites) noteChange(id event.ID, w phone.Progress) {
	own.unfollowed[id] = true
	if delete(own.opposed, id); w.Verdict != phone.Unopposed && !w.Dismissed {
		own.opposed[id] = true
	}
}

// followOutbox takes off the charts the writes that count for nothing, and gives the engine back any that it has lost.
func (a *App) followOutbox() {
	a.files() // opening those follows the outbox too
	a.noteOutboxChanges()
	own := &a.ownWrites
	own.lost = nil
	due := slices.SortedFunc(maps.Keys(own.unfollowed), event.ID.Compare)
	own.unfollowed = map[event.ID]bool{}
	for _, id := range due {
		if !a.followWrite(id) {
			own.unfollowed[id] = true
		}
	}
	own.followed = a.version
}

// followWrite reports whether nothing more need be done about a write until the engine says that it has changed.
func (a *App) followWrite(id event.ID) (settled bool) {
	files := a.files()
	w, inOutbox := a.progressOf(id)
	listed, isListed := files.Writes()[id]
	switch {
	case !inOutbox && isListed && !listed.Withdrawn:
		a.accountFor(id)
	case w.Verdict.Final() && isListed && !listed.Withdrawn:
		files.WithdrawWrite(id)
	case !inOutbox || w.Verdict.Final():
		return true
	case w.Unreadable:
		a.restore(files.CopyOf(id).Event)
	case listed.Withdrawn: // it has been accepted after all
		if e, ok := a.ownWrite(id); ok {
			files.FileWrite(e, now())
		}
	default:
		return true
	}
	return false // any of those can fail, so the next call looks again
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
	app    *App
	engine phone.Status
	shared stretch.Ranges
}

func (a *App) labels(engine phone.Status) labels { return labels{a, engine, a.shared(engine)} }

// of is empty for a write that is not in the outbox.
func (l labels) of(id event.ID) event.State {
	if id.Phone != l.app.ownWrites.self {
		return ""
	}
	if w, unsaved := l.app.progressOf(id); unsaved {
		return shownState(w, l.engine, l.shared)
	}
	return ""
}

// withPicture gives a photo whose record is safe the state of its picture, which may wait long for room. That is empty if the
// picture is lost.
func (l labels) withPicture(state event.State, picture event.Entity) event.State {
	if state != event.Safe && state != event.Copied && state != onTooFew {
		return state
	}
	for _, id := range l.app.files().WritesOn(picture) {
		if !l.app.saved(id, event.Position{}) {
			return l.of(id)
		}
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
