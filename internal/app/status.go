package app

import (
	"errors"

	"lifeboat/internal/event"
	"lifeboat/internal/phone"
)

// farBehind is how many unread entries it takes before staff are told that the phone is still reading.
const farBehind = 10_000

// Status is what the frame around every screen shows.
type Status struct {
	Enrolled   bool        `json:"enrolled"`
	Name       string      `json:"name"`
	Ward       string      `json:"ward"`
	Online     bool        `json:"online"`
	Refused    bool        `json:"refused"` // the server will have nothing to do with this phone
	Rebuilding bool        `json:"rebuilding"`
	AsOf       int64       `json:"as_of"`
	Phones     int         `json:"phones"`
	Bytes      int64       `json:"bytes"`
	Local      int         `json:"local"`
	Sending    int         `json:"sending"`
	Last       event.State `json:"last,omitempty"` // of the latest write
	Inbox      int         `json:"inbox"`
	Reading    bool        `json:"reading"`
	Busy       bool        `json:"busy"`
	Version    int         `json:"version"`
	News       []string    `json:"news,omitempty"` // what others have just written on the chart under a form
}

func (a *App) status() Status {
	if a.host == nil {
		return Status{}
	}
	engine := a.host.Status()
	if link := (standing{engine.Online, engine.Rebuilding, engine.Term, engine.AsOf}); link != a.pace.link {
		a.pace.link = link
		a.version++
	}
	s := Status{
		Enrolled: engine.Enrolled, Name: engine.Self.Name, Ward: engine.Self.Ward, Phones: engine.Phones, Bytes: engine.Bytes,
		Online: serving(engine), Rebuilding: engine.Rebuilding, AsOf: engine.AsOf,
		Refused: engine.Self.Revoked || !engine.Online && errors.Is(a.host.Trouble(), phone.ErrRefused),
		Local:   engine.Local + engine.SetAside, Sending: engine.Stamped, Last: a.last.State,
		Reading: a.pace.unread > farBehind, Version: a.version,
	}
	for _, l := range a.board.Lines {
		s.Inbox += len(l.Alerts)
	}
	if engine.SetAside > 0 {
		s.Inbox += len(a.refusals())
	}
	return s
}

// serving reports whether there is a server that takes writes and answers for charts.
func serving(engine phone.Status) bool { return engine.Online && engine.Term != 0 }

// standing is the part of the engine's status that a chart's sentence depends on.
type standing struct {
	online, rebuilding bool
	term               event.Term
	asOf               int64
}
