package app

import (
	"slices"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/referral"
)

// A photo that has been shown stays in the chart cache, like any chart that is not in use. An X-ray can be larger than that
// whole cache, and would push charts out of it. So a large picture is kept only in memory.
const (
	largestCached = 1 << 20 // bytes of a body
	// mostInMemory is the bytes of their files. It has room for all that one referral can take.
	mostInMemory = referral.MostPictureBytes + 8<<20
)

// heldPictures has the large pictures that were last shown, and what has been asked of the server.
type heldPictures struct {
	large []largePicture // the last to be used is last
	asked map[string]*pictureRequest
}

type largePicture struct {
	key string
	record.Image
}

type pictureRequest struct {
	sent, probed time.Time // when it was last asked for, and last only asked after
	late         bool      // by the server's last answer, it has not got there
	arrived      bool      // by that answer, it has
}

// keepIfLarge takes an event's picture, and reports whether it has.
func (h *heldPictures) keepIfLarge(e *event.Event) bool {
	if len(e.Body) <= largestCached || e.Entities[0].Type != record.PictureType {
		return false
	}
	key := e.Entities[0].Key
	h.large = slices.DeleteFunc(h.large, func(p largePicture) bool { return p.key == key })
	h.large = append(h.large, largePicture{key, record.ImageIn(e.Body)})
	total := 0
	for i, p := range slices.Backward(h.large) {
		if total += len(p.File); total > mostInMemory {
			h.large = slices.Delete(h.large, 0, i+1)
			break
		}
	}
	return true
}

// forCache gives one of the phone's own new events as the chart cache is to have it.
func (h *heldPictures) forCache(e event.Event) event.Event {
	if h.keepIfLarge(&e) {
		return e.WithoutBlob()
	}
	return e
}

// takeAnswer notes what a server has said of a picture. It reports whether the chart cache is to have no part of that.
func (h *heldPictures) takeAnswer(chart phone.Chart) (taken bool) {
	if chart.Entity.Type != record.PictureType {
		return false
	}
	for i := range chart.Entries {
		taken = h.keepIfLarge(&chart.Entries[i].Event) || taken
	}
	isProbe := chart.Recent == 0
	if request := h.asked[chart.Entity.Key]; request != nil {
		request.arrived = len(chart.Tally.Held) > 0
		request.late = !request.arrived
		if isProbe {
			request.sent = time.Time{} // a server drops a second request about one entity while it is answering the first
		}
	}
	return taken || isProbe
}

// heldImage has no File unless this phone has the picture.
func (a *App) heldImage(key string) record.Image {
	h := &a.pictures
	if a.chartsErased {
		h.large = nil
	}
	if i := slices.IndexFunc(h.large, func(p largePicture) bool { return p.key == key }); i >= 0 {
		used := h.large[i]
		h.large = append(slices.Delete(h.large, i, i+1), used)
		return used.Image
	}
	entity := event.Entity{Type: record.PictureType, Key: key}
	for _, e := range append(a.files().History(entity), a.unsent(entity)...) {
		if image := record.ImageIn(e.Body); image.File != nil {
			return image
		}
	}
	return record.Image{}
}

// askAfterPicture asks the server for one or, unless it is to be fetched, only whether it has it. It asks again from time to time:
// a picture is on no list of charts in use, so nothing else would tell this phone that it has arrived there.
// It reports whether the server is known to lack it.
func (a *App) askAfterPicture(key string, fetch bool) (late bool) {
	h := &a.pictures
	if h.asked == nil || len(h.asked) >= maxAnswers {
		h.asked = map[string]*pictureRequest{}
	}
	if h.asked[key] == nil {
		h.asked[key] = &pictureRequest{}
	}
	request := h.asked[key]
	ask := &wire.AskChart{Entity: event.Entity{Type: record.PictureType, Key: key}} // it claims no entry, since it may have one bare
	last := &request.probed
	if fetch {
		last, ask.Recent = &request.sent, a.files().Recent()
	}
	if (fetch || !request.arrived) && time.Since(*last) >= askAgain {
		*last = time.Now()
		a.host.Do(func(p *phone.Phone, _ clock.Now) { p.Ask(ask) })
	}
	return request.late
}
