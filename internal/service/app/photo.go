package app

import (
	"bytes"
	"encoding/json"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

const pictureType = record.PictureType

// A Photo is a chart's record of a picture.
type Photo struct {
	Picture string `json:"picture"` // its key
	Text    string `json:"text"`
	At      int64  `json:"at"`
	// Bytes is the size of its file, if its author gave that. It says what a fetch would cost, and nothing rests on it.
	Bytes float64 `json:"bytes,omitempty"`
}

// photos gives those of a timeline that stand, newest first.
func photos(timeline []*record.Record) []Photo {
	all := []Photo{}
	for _, r := range slices.Backward(inOrderOfCare(record.NewKnowledge(timeline), record.History(timeline).Of(record.KindPhoto))) {
		if key := r.Picture().Key; key != "" {
			size, _ := r.Number("bytes")
			all = append(all, Photo{Picture: key, Text: r.Field("text"), At: r.At(), Bytes: size})
		}
	}
	return all
}

func pictureOf(r *record.Record) event.Entity { return r.Picture() }

// A PictureQuery names a picture, and says how much it is wanted.
type PictureQuery struct {
	Key string `json:"key"`
	// Fetch has it asked for, if it is not on this phone. Otherwise the server is only asked whether it has it.
	Fetch bool `json:"fetch"`
	// Pressed is set if someone chose it. Only then is it fetched in a rebuild, where it would hold up records.
	Pressed bool `json:"pressed"`
}

// An Image says what kind of file a picture is, or else why it cannot be shown.
type Image struct {
	Type  string        `json:"type,omitempty"`
	Lacks phrase.Phrase `json:"lacks,omitempty"`
	// Coming says that it has been asked for, and the server has yet to answer.
	Coming bool `json:"coming,omitempty"`
	// Late says that the server has answered, and does not have it.
	Late bool `json:"late,omitempty"`
}

// picture gives the file that this phone has, and otherwise may ask the server.
func (a *App) picture(q PictureQuery) (Image, []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.host == nil { // it has just been closed
		return Image{Lacks: phrase.OfError(errNotJoined)}, nil
	}
	if q.Fetch {
		a.files().Follow(event.Entity{Type: pictureType, Key: q.Key}, now())
	}
	if image := a.heldImage(q.Key); image.File != nil {
		return Image{Type: image.MediaType}, image.File
	}
	engine := a.host.Status()
	switch {
	case !serving(engine):
		return Image{Lacks: phrase.Say("photo.offline")}, nil
	case a.rebuilding(engine) && !q.Pressed:
		return Image{Lacks: phrase.Say("photo.rebuilding")}, nil
	case a.askAfterPicture(q.Key, q.Fetch):
		return Image{Lacks: phrase.Say("photo.notArrived"), Late: true}, nil
	case !q.Fetch:
		return Image{Lacks: phrase.Say("photo.notFetched")}, nil
	}
	return Image{Lacks: phrase.Say("photo.fetching"), Coming: true}, nil
}

// A NewPicture says where a file that staff have chosen is to be kept.
type NewPicture struct {
	Key     string `json:"key"`
	Patient string `json:"patient"`
}

// writePicture keeps a file as it is, and returns once that is on the disk. It keeps one picture for each key, however often it is sent.
func (a *App) writePicture(p NewPicture, file []byte) (event.ID, error) {
	image, err := record.ImageFrom(file)
	if err != nil {
		return event.ID{}, err
	}
	w := image.Write(p.Key, p.Patient)
	w.Form = p.Key
	return a.record(func() ([]event.Event, error) {
		own, err := a.submitOne(w)
		return []event.Event{own}, err
	})
}

// A file goes to or from the screens as it is, after its call's JSON and this byte, which that JSON never has.
const beforeFile = '\n'

// takingFile adapts a request that comes with a file.
func takingFile[In, Out any](f func(*App, In, []byte) (Out, error)) answerer {
	return func(a *App, argument []byte) ([]byte, error) {
		head, file, _ := bytes.Cut(argument, []byte{beforeFile})
		return waiting(func(a *App, in In) (Out, error) { return f(a, in, file) })(a, head)
	}
}

// givingFile adapts a request whose answer may have one.
func givingFile[In, Out any](f func(*App, In) (Out, []byte)) answerer {
	return func(a *App, argument []byte) ([]byte, error) {
		var in In
		if err := json.Unmarshal(bytes.TrimSuffix(argument, []byte{beforeFile}), &in); err != nil {
			return nil, err
		}
		out, file := f(a, in)
		head, err := json.Marshal(out)
		return slices.Concat(head, []byte{beforeFile}, file), err
	}
}
