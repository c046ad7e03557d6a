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

// logWithin is how long an answer waits for its entry to reach the disk. A full phone must not keep it from a carer.
const logWithin = 3 * time.Second

var errNoSuchNote = errors.New("that note is not on the open chart")

// A logRule puts a request in the access log, once it has been answered and before the screen has that answer.
type logRule func(host *phonehost.Host, argument []byte)

// logsNothing is for a request that shows no patient's record.
func logsNothing(*phonehost.Host, []byte) {}

// engineLogs is for a request whose entry has been made, and has only to reach the disk.
func engineLogs(host *phonehost.Host, _ []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), logWithin)
	defer cancel()
	_ = host.Flush(ctx) // the entry is then stored as soon as there is room
}

func logsList(name string) logRule {
	return func(host *phonehost.Host, _ []byte) {
		host.Do(func(p *phone.Phone, now clock.Now) {
			if p.User().Name != "" { // the board is drawn behind the lock, before anybody is there
				p.LogReading(now, access.ReadList, event.Entity{}, name)
			}
		})
	}
}

// logsChart finds the chart's key at a path in the argument.
func logsChart(action access.Action, chart func(key string) event.Entity, path string) logRule {
	return func(host *phonehost.Host, argument []byte) {
		key := gjson.GetBytes(argument, path).Str
		host.Do(func(p *phone.Phone, now clock.Now) { p.LogReading(now, action, chart(key), "") })
	}
}

// logsFile is for a file that any chart could be in.
func logsFile(name string) logRule {
	return func(host *phonehost.Host, _ []byte) { logExport(host, event.Entity{}, name) }
}

func logsReferral(host *phonehost.Host, argument []byte) {
	logExport(host, patient(gjson.GetBytes(argument, "key").Str), "referral")
}

func logExport(host *phonehost.Host, chart event.Entity, detail string) {
	host.Do(func(p *phone.Phone, now clock.Now) { p.LogAccess(now, access.Exported, chart, detail) })
	engineLogs(host, nil)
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
	body, err := a.decryptNote(in)
	switch {
	case errors.Is(err, restricted.ErrReasonNeeded):
		return OpenedNote{NeedsReason: true}, nil
	case errors.Is(err, restricted.ErrNoKey):
		return OpenedNote{}, phrase.Error("role.no_note_key")
	case err != nil:
		return OpenedNote{}, err
	}
	return OpenedNote{Body: body}, nil
}

func (a *App) decryptNote(in noteRequest) (body []byte, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.host == nil {
		return nil, errNotJoined
	}
	for _, chart := range a.open.entities {
		for _, e := range a.files().History(chart) {
			if e.ID == in.ID {
				a.host.Do(func(p *phone.Phone, now clock.Now) { body, err = p.OpenNote(now, &e.Event, in.Reason) })
				return body, err
			}
		}
	}
	return nil, errNoSuchNote
}
