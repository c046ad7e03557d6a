package app

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// logWithin is how long a note waits for its opening to reach the disk. A full phone must not keep it from a carer.
const logWithin = 3 * time.Second

var errNoSuchNote = errors.New("that note is not on the open chart")

// logReading puts a screen's request in the access log, if it shows records.
func (a *App) logReading(method string, argument []byte) {
	key := func() string { return gjson.GetBytes(argument, "key").Str }
	log := func(action access.Action, chart event.Entity, detail string) {
		a.host.Do(func(p *phone.Phone, now clock.Now) {
			if action != access.ReadList || p.User().Name != "" { // the board is drawn behind the lock, before anybody is there
				p.LogReading(now, action, chart, detail)
			}
		})
	}
	switch method {
	case "chart", "flowsheet":
		log(access.OpenedChart, patient(key()), "")
	case "unit":
		log(access.OpenedChart, unit(key()), "")
	case "paper":
		log(access.PrintedChart, patient(gjson.ParseBytes(argument).Str), "")
	case "board", "boardTop":
		log(access.ReadList, event.Entity{}, "board")
	case "units", "inbox", "find", "handover", "due", "overview":
		log(access.ReadList, event.Entity{}, method)
	case "refer":
		a.host.Do(func(p *phone.Phone, now clock.Now) { p.LogAccess(now, access.Exported, patient(key()), "referral") })
	case "rescue":
		a.host.Do(func(p *phone.Phone, now clock.Now) { p.LogAccess(now, access.Exported, event.Entity{}, "rescue file") })
	}
}

type noteRequest struct {
	ID     event.ID
	Reason string
}

// An OpenedNote has a restricted note's body, or says that the user must first give a reason.
type OpenedNote struct {
	Body        json.RawMessage `json:"body,omitempty"`
	NeedsReason bool            `json:"needs_reason"`
}

// openNote opens a restricted note of the open chart. Its text goes to the screen, and into no cache.
func (a *App) openNote(in noteRequest) (OpenedNote, error) {
	host, body, err := a.decryptNote(in)
	switch {
	case errors.Is(err, restricted.ErrReasonNeeded):
		return OpenedNote{NeedsReason: true}, nil
	case errors.Is(err, restricted.ErrNoKey):
		return OpenedNote{}, phrase.Error("role.no_note_key")
	case err != nil:
		return OpenedNote{}, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), logWithin)
	defer cancel()
	_ = host.Flush(ctx) // the entry is then stored as soon as there is room
	return OpenedNote{Body: body}, nil
}

func (a *App) decryptNote(in noteRequest) (host *phonehost.Host, body []byte, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.host == nil {
		return nil, nil, errNotJoined
	}
	if err := a.checkRole("openNote"); err != nil {
		return nil, nil, err
	}
	for _, chart := range a.open.entities {
		for _, e := range a.files().History(chart) {
			if e.ID == in.ID {
				a.host.Do(func(p *phone.Phone, now clock.Now) { body, err = p.OpenNote(now, &e.Event, in.Reason) })
				return a.host, body, err
			}
		}
	}
	return nil, nil, errNoSuchNote
}
