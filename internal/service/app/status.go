package app

import (
	"encoding/hex"
	"errors"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// farBehind is how many unread entries it takes before staff are told that the phone is still reading.
const farBehind = 10_000

// Status is what the frame around every screen shows.
type Status struct {
	People
	Site       string          `json:"site"` // the key of the site that the phone has joined, or has asked to
	Enrolled   bool            `json:"enrolled"`
	Name       string          `json:"name"`
	Ward       string          `json:"ward"`
	Online     bool            `json:"online"`
	Heard      bool            `json:"heard"`   // the server is at work, though perhaps not for this phone
	NoRoom     bool            `json:"no_room"` // the phone's storage takes nothing more
	Refused    bool            `json:"refused"` // the server will have nothing to do with this phone
	Erased     bool            `json:"erased"`  // the browser has deleted its records, and no other field is set
	Rebuilding bool            `json:"rebuilding"`
	WaitingFor int             `json:"waiting_for"` // how many more phones the server needs for its rebuild
	Troubles   int             `json:"troubles"`    // the bits of wire.Troubles
	Retiring   bool            `json:"retiring"`
	Retired    bool            `json:"retired"` // the page must delete the store
	AsOf       int64           `json:"as_of"`
	Phones     int             `json:"phones"`
	Bytes      int64           `json:"bytes"`
	Local      int             `json:"local"`
	Sending    int             `json:"sending"`
	Copies     Copies          `json:"copies"`
	Last       event.State     `json:"last,omitempty"` // of the latest write
	Inbox      int             `json:"inbox"`
	Reading    bool            `json:"reading"`
	Lacks      phrase.Phrase   `json:"lacks"` // what the board and the blood list may lack; empty if they are the server's
	Busy       bool            `json:"busy"`
	Version    int             `json:"version"`
	Wording    int             `json:"wording_size"` // changes whenever the site changes its own translations
	Clock      Clock           `json:"clock"`
	Zone       string          `json:"zone"`           // of the site, if it has one
	News       []phrase.Phrase `json:"news,omitempty"` // what others have just written on the chart under a form
}

func (a *App) status() Status {
	if a.host == nil {
		return Status{}
	}
	engine := a.host.Status()
	a.notice(engine)
	s := Status{
		Enrolled: engine.Enrolled, Name: engine.Self.Name, Ward: engine.Self.Ward, Phones: engine.Phones, Bytes: engine.Bytes,
		Online: serving(engine), Rebuilding: a.rebuilding(engine), AsOf: a.asOf(engine), Lacks: a.boardLacks(engine),
		Refused: engine.Self.Revoked || !engine.Online && errors.Is(a.host.Trouble(), phone.ErrRefused),
		Local:   engine.Local + engine.SetAside + engine.Unreadable + len(a.ownWrites.lost), Sending: engine.Stamped, Last: a.lastState(engine),
		Reading: a.pace.unread > farBehind, Version: a.version,
	}
	s.Site = hex.EncodeToString(engine.Site[:])
	s.Heard = s.Online || engine.Online && (engine.NoRoom || engine.Self.Revoked)
	s.NoRoom = engine.NoRoom
	s.People = a.people(engine)
	s.Copies = a.copies(engine)
	needs := a.host.Needs()
	s.WaitingFor = needs.WaitingFor
	s.Troubles = int(needs.Troubles)
	s.Retiring = needs.Retiring
	s.Retired = needs.Retired
	s.Clock = a.clock(engine)
	s.Wording = a.wording().Revision()
	s.Zone = a.setting(roster.SettingZone)
	if !a.hooks.NoInbox {
		a.board.eachAlert(func(event.Entity, record.Alert) { s.Inbox++ })
	}
	s.Inbox += len(a.ownWrites.lost)
	if engine.SetAside > 0 {
		a.noteOutboxChanges()
		s.Inbox += len(a.ownWrites.opposed)
	}
	return s
}

// serving reports whether there is a server that takes writes and answers for charts.
func serving(engine phone.Status) bool { return engine.Online && engine.Term != 0 }

// notice looks for a sync that has ended, a server that has come or gone, and writes that have been copied.
func (a *App) notice(engine phone.Status) {
	if engine.Term != a.pace.term {
		a.pace.term = engine.Term
		a.pace.heard = time.Time{}
		a.pace.synced = time.Time{}
		a.listed = listed{newest: a.listed.newest, ordinary: a.listed.ordinary}
		a.version++
	}
	if engine.Copied != a.pace.copied { // the engine gives no notice of a stamped write that is copied
		a.pace.copied = engine.Copied
		a.version++
	}
	if shared := a.shared(engine).Len(); shared != a.pace.shared { // nor of one that some phone has taken
		a.pace.shared = shared
		a.version++
	}
	if engine.Elsewhere != a.pace.elsewhere { // nor of a picture that a mirror keeps
		a.pace.elsewhere = engine.Elsewhere
		a.version++
	}
	if engine.AsOf != a.pace.asOf {
		a.pace.asOf = engine.AsOf
		a.pace.heard = time.Now()
		a.version++
	}
	if !a.engineSaysRebuilding(engine) {
		a.pace.rebuildSeen = time.Time{}
	} else if a.pace.rebuildSeen.IsZero() {
		a.pace.rebuildSeen = time.Now()
	}
}

// rebuilding goes by the engine, unless a later list says otherwise. A busy link is seldom pinged.
func (a *App) rebuilding(engine phone.Status) bool {
	newest, seen := a.listed.newest, a.pace.rebuildSeen
	over := a.listed.fresh() && newest.standing != rebuilding && !seen.IsZero() && newest.asked.After(seen)
	unpinged := a.listed.fresh() && newest.standing == rebuilding && !a.pace.current()
	return a.engineSaysRebuilding(engine) && !over || unpinged
}

// engineSaysRebuilding goes by the last sync or, where syncs are held back, by the last ping.
func (a *App) engineSaysRebuilding(engine phone.Status) bool {
	if a.pace.current() {
		return engine.Standing == rebuilding
	}
	return engine.Rebuilding
}
