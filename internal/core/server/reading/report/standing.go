package report

import (
	"slices"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/silence"
)

// A State is where a site or a chart stands.
type State string

// The states, from worst to best.
const (
	Rebuilding State = "rebuilding" // more is on its way, or too few phones have been heard to know
	Gaps       State = "gaps"       // something is known to be missing, and no reachable phone has it
	CaughtUp   State = "caught-up"  // nothing is known to be missing, and the evidence for Whole is lacking
	Whole      State = "whole"      // nothing is missing, and the roll call has heard every phone of a proven roster
)

// A Standing says how far the history can be relied on.
type Standing struct {
	State   State    `json:"state"`
	Missing int      `json:"missing"` // entries known to exist and not held, written off or not, but for pictures
	Unheard []string `json:"unheard"` // phones that have not reported in this term
	// AsOf is a time by which every heard phone had handed over all that it had written. Writes made after it may still be on phones.
	AsOf   time.Time `json:"as_of"`
	Except []string  `json:"except"` // all else that the state does not vouch for, in words
	// Stale is set when so many phones have been silent since AsOf that a later write could be safe on another server.
	Stale bool `json:"stale"`

	// BlindSpells are those in which saved records may have been lost with no trace.
	BlindSpells []roster.BlindSpell `json:"-"`
	// Best is what the roll call allows. It is the state of a chart that lacks nothing, though the site may.
	Best State `json:"-"`
	// Pictures is their own standing, which has no bearing on State.
	Pictures Pictures `json:"-"`
	// Silences is the phones that may hold doses which the server lacks.
	Silences []silence.Silence `json:"-"`
}

// LastCheck is the exception that a rebuilt server makes until it has decoded all of its history.
const LastCheck = "a last check of the old pages, which runs by itself; their seals are good, and all their records can be read"

// ExceptsRecords reports whether any exception is of records that may be missing. LastCheck is of none.
func (st Standing) ExceptsRecords() bool {
	return slices.ContainsFunc(st.Except, func(line string) bool { return line != LastCheck })
}

// Now is the state for a reader who is not shown AsOf, and will take it for the present.
func (st Standing) Now() State {
	if st.State == Whole && st.Stale {
		return CaughtUp
	}
	return st.State
}

// Unsettled reports whether a reader must be refused, unless it asks for what there is.
func (st Standing) Unsettled() bool { return st.State == Rebuilding || st.State == Gaps }
