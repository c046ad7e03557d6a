// Package record is what clients sent and were told, as lines of JSON. It is all that the judge sees.
package record

// A Record is one thing that one client did or heard. Exactly one of its pointers is set.
type Record struct {
	At    int64  `json:"at"`  // Unix milliseconds, on the checker's clock
	Who   string `json:"who"` // the client; a restored or cloned phone is another client
	Sent  *Sent  `json:"sent,omitempty"`
	Told  *Told  `json:"told,omitempty"`
	Term  *Term  `json:"term,omitempty"`
	View  *View  `json:"view,omitempty"`
	Probe *Probe `json:"probe,omitempty"`
	Fault *Fault `json:"fault,omitempty"`
	Calm  *Calm  `json:"calm,omitempty"`

	Screen  *Screen  `json:"screen,omitempty"`
	Absence *Absence `json:"absence,omitempty"`
}

// Sent is a write, recorded before it leaves the client. A write that is sent again keeps its Ref.
type Sent struct {
	Ref      string   `json:"ref"`
	Author   string   `json:"author,omitempty"` // the phone's name; empty for the API
	Kind     string   `json:"kind"`
	Entities []string `json:"entities"` // as TYPE/KEY
	Digest   string   `json:"digest"`
	Bar      Bar      `json:"bar,omitempty"`
}

// Picture is the kind of a write whose body is a picture.
const Picture = "picture"

// A Bar is why a write must never be in the history.
type Bar string

// The bars.
const (
	Malformed Bar = "malformed"
	Stranger  Bar = "stranger"
)

// The states of a write.
const (
	Local   = "local"
	Copied  = "copied"
	Stamped = "stamped"
	Safe    = "safe"
	Refused = "refused"
)

// Told is an answer about a write.
type Told struct {
	Ref      string   `json:"ref"`
	ID       string   `json:"id,omitempty"`
	State    string   `json:"state"`
	Position Position `json:"position,omitzero"`
}

// Term is a server's word that it is stamping in a term.
type Term struct {
	Server string `json:"server"`
	Term   uint64 `json:"term"`
}

// A Probe is a direct question with a known right answer, such as whether a wrong token is turned away.
type Probe struct {
	Promise int    `json:"promise"`
	Claim   string `json:"claim"`
	Failure string `json:"failure,omitempty"`
}

// A Fault is something done to the site.
type Fault struct {
	What   string `json:"what"`
	Lost   string `json:"lost,omitempty"`   // a client whose disk is gone, rolled back, damaged or revoked
	Cloned string `json:"cloned,omitempty"` // a client that shares its enrolment, so a roll call can miss it
}

// Mending is the fault after which a server rebuilds from a corrupted disk, its own or a phone's. Such a disk can have
// records, and lack the enrolment that names their author.
const Mending = "a corrupted disk is put to use"

// Destroyed is the fault in which a phone is lost outright, so that its copied writes must come from other phones.
const Destroyed = "phone lost with the server"

// Upgraded is the fault after which the site is on a later release.
const Upgraded = "site upgraded"

// A Calm is a spell, just ended, in which nothing was done to the site. It was whole, unless it had no server.
type Calm struct {
	What   string `json:"what"`
	Length int64  `json:"length"`          // in milliseconds
	Stall  int64  `json:"stall,omitempty"` // the machine's own longest, if that was measured; it excuses nothing

	NoServer bool `json:"no_server,omitempty"`
	// Returning says that a blank server started as the spell began, after an outage.
	Returning bool `json:"returning,omitempty"`
}
