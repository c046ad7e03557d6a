package app

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// Write takes one write in the command line's JSON form, and returns once it is on this phone's disk. On a full disk
// it waits for room: the engine cannot take a write back, so an error would leave one that nobody expects.
func (a *App) Write(line json.RawMessage) (event.ID, error) {
	w, err := event.ParseWrite(line)
	if err != nil {
		return event.ID{}, err
	}
	return a.record(func() ([]event.Event, error) {
		arrival, err := a.nameStay(&w)
		if err != nil {
			return nil, err
		}
		own, err := a.submitOne(w)
		return append(arrival, own), err
	})
}

// record has write give the engine some events, with the app to itself. Once they are on the disk it files them, and gives the last one's id.
func (a *App) record(write func() ([]event.Event, error)) (event.ID, error) {
	host, written, err := a.submit(write)
	if err != nil {
		return event.ID{}, err
	}
	if err := host.Flush(context.Background()); err != nil {
		return event.ID{}, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.fileWritten(written), nil
}

// fileWritten puts the phone's own new events on their charts, and gives the last one's id.
func (a *App) fileWritten(written []event.Event) (last event.ID) {
	for _, e := range written {
		if last = e.ID; e.Entities != nil {
			a.saving.abandon() // it began without knowing that these charts are needed
			a.files().FileWrite(a.pictures.forCache(e), now())
			a.ownWrites.unfollowed[e.ID] = true // it may have left the outbox already
			a.saving.unsaved = true
		}
	}
	a.pace.synced = time.Time{} // at once, but behind the answer
	a.version++
	return last
}

// basis is what the author of a write could have read of its charts.
func (a *App) basis(w event.Write) event.Basis {
	untold := a.untoldPositions()
	self := a.host.Status().Self.Phone
	site := a.site()
	read := site.Read
	site.Read = func(entity event.Entity) ([]event.Entry, error) {
		entries, err := read(entity)
		return slices.DeleteFunc(entries, func(e event.Entry) bool {
			return untold.Has(e.Position) || a.files().IsPost(e.ID, self) && slices.Contains(a.open.untoldPosts, e.ID)
		}), err
	}
	basis, _ := site.Basis(w) // reading the chart cache cannot fail
	shown := a.files().Shown(w.Entities[0]).Minus(untold)
	others := slices.Concat(w.Entities[1:], basis.Charts)
	if record.KindOf(w.Kind) == record.KindSplit { // only the chart that it divides is weighed against it, and a new wristband has shown nothing
		others = basis.Charts
	}
	for _, entity := range others {
		if entity != w.Entities[0] {
			shown = shown.Intersect(a.files().Shown(entity))
		}
	}
	basis.Shown = &shown
	return basis
}

// submit calls write under the app's lock, and gives the engine that it wrote to.
func (a *App) submit(write func() ([]event.Event, error)) (*phonehost.Host, []event.Event, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.host == nil {
		return nil, nil, errNotJoined
	}
	written, err := write()
	return a.host, written, err
}

// submitOne gives the event as the engine made it. Of a form that was recorded and is already safe, it gives only the id.
func (a *App) submitOne(w event.Write) (event.Event, error) {
	a.nameWard(&w)
	w.Basis = a.basis(w)
	w.Replaces = append(w.Replaces, w.Basis.Superseded...)
	id, err := a.host.Write(w)
	if errors.Is(err, phone.ErrMayNotWrite) {
		err = phrase.Error("role.may_not_write")
	}
	if err != nil {
		return event.Event{}, err
	}
	a.ownWrites.last = phone.Notice{ID: id}
	a.ownWrites.lastPicture = pictureOf(record.Draft(w.Kind, w.Body, w.Entities...))
	if e, ok := a.ownWrite(id); ok {
		return e, nil
	}
	return event.Event{ID: id}, nil
}
