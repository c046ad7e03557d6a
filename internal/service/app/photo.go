package app

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A photo is two records. The picture is a large body on an entity of its own, and a small record on the patient's
// chart names it. Every phone follows the charts of patients in care, so a picture on one would cross the air to all of them.
const (
	kindPhoto   = "photo"
	pictureType = "picture"
)

// A Photo is a chart's record of a picture.
type Photo struct {
	Picture string `json:"picture"` // its key
	Text    string `json:"text"`
	At      int64  `json:"at"`
}

// photos gives those of a timeline that stand, newest first.
func photos(timeline []*record.Record) []Photo {
	all := []Photo{}
	for _, r := range slices.Backward(inOrderOfCare(record.History(timeline).Of(kindPhoto))) {
		if key := r.Field("picture"); key != "" && len(key) <= event.MaxName {
			all = append(all, Photo{Picture: key, Text: r.Field("text"), At: r.At()})
		}
	}
	return all
}

// pictureOf gives the picture that a record names. It is zero unless the record is a photo.
func pictureOf(r *record.Record) (picture event.Entity) {
	if r.Kind == kindPhoto {
		picture = event.Entity{Type: pictureType, Key: r.Field("picture")}
	}
	return picture
}

// A PictureQuery names a picture.
type PictureQuery struct {
	Key string `json:"key"`
	// Pressed is set if someone asked for it. Only then is it fetched in a rebuild, where it would hold up records.
	Pressed bool `json:"pressed"`
}

// An Image is a picture as a JPEG in base 64, or else why it cannot be shown.
type Image struct {
	JPEG  string        `json:"jpeg,omitempty"`
	Lacks phrase.Phrase `json:"lacks,omitempty"`
}

// picture gives what this phone has, and otherwise asks the server.
func (a *App) picture(q PictureQuery) Image {
	entity := event.Entity{Type: pictureType, Key: q.Key}
	a.files().Follow(entity, now())
	for _, e := range append(a.files().History(entity), a.unsent(entity)...) {
		if jpeg := record.NewRecord(&e).Field("jpeg"); jpeg != "" {
			return Image{JPEG: jpeg}
		}
	}
	engine := a.host.Status()
	switch {
	case !serving(engine):
		return Image{Lacks: phrase.Say("photo.offline")}
	case a.rebuilding(engine) && !q.Pressed:
		return Image{Lacks: phrase.Say("photo.rebuilding")}
	}
	// A picture is on no list of charts in use, so nothing else would tell this phone that it has reached the server.
	last := a.answers[entity]
	answered := last != nil && last.standing != ""
	if answered && since(last.asked) >= askAgain {
		last.standing = ""
	}
	a.ask(entity, engine, askAgain)
	if answered {
		return Image{Lacks: phrase.Say("photo.notArrived")}
	}
	return Image{Lacks: phrase.Say("photo.fetching")}
}
