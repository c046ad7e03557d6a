package acts

import (
	"encoding/hex"
	"slices"
	"time"

	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
)

const (
	// TryStandbyEvery is how long a standby may stay in its box before the site is warned.
	TryStandbyEvery = 30 * 24 * time.Hour
	// noteTryEvery keeps a standby that is left on from filling the roster.
	noteTryEvery = 6 * time.Hour
)

// A StandbyState says whether a standby would work if it were needed now.
type StandbyState string

// The states of a standby.
const (
	StandbyReady    StandbyState = "ready"
	StandbyPending  StandbyState = "pending"  // too few phones know its address yet
	StandbyUntried  StandbyState = "untried"  // no server has reached it at its address, or none lately
	StandbyOutdated StandbyState = "outdated" // it speaks another protocol than the site's phones
	StandbyUnlocked StandbyState = "unlocked" // it would work, but its key is on its disk
	StandbyFull     StandbyState = "full"     // its disk has too little room for the site, or has failed
	StandbyUsed     StandbyState = "used"     // it has taken over, and is now a server like any other
	StandbyRevoked  StandbyState = "revoked"
)

// A Standby is what the site knows of one.
type Standby struct {
	Key   string       `json:"key"` // in hex
	URL   string       `json:"url"`
	State StandbyState `json:"state"`
	Tried time.Time    `json:"tried,omitzero"`
	// Lock is who could open its disk when it was last tried.
	Lock unlock.Lock `json:"-"`
	// Bars is the checksum of the phones that it was locked against then.
	Bars uint32 `json:"-"`
}

// MeetStandby is the change that puts a standby on the roster, so that phones learn its address. If it was reached there, that is
// noted too. Otherwise this is only its introduction, which could be an old one played again, and changes nothing that is known.
func (d *Desk) MeetStandby(key trust.Key, url string, protocol int, lock unlock.Lock, barred unlock.Barred, reached bool) *roster.Change {
	if d.history.Roster.ServerRevoked(key) {
		return nil
	}
	met := roster.Standby{Key: key, URL: url, Protocol: protocol}
	if reached {
		met.Tried = d.clock.Present() / 1000
	}
	for _, known := range d.history.Roster.Standbys() {
		// A try from before this term says nothing to a server that has just taken over, and is waiting for one.
		lately := (time.Duration(met.Tried-known.Tried)*time.Second).Abs() < noteTryEvery && known.Tried >= min(met.Tried, d.history.Roster.Opened())
		same := known.Key == key && known.URL == url && known.Protocol == protocol && known.Lock == lock && known.Bars == barred.Checksum() && lately
		if same || !reached && (known.Key == key || known.URL == url) {
			return nil
		}
	}
	return &roster.Change{Standby: &met, StandbyLock: lock, StandbyBars: barred.Checksum()}
}

// NoteStandbyDisk is the change that says whether a standby's disk is too full for the site, or nil if that is no news.
func (d *Desk) NoteStandbyDisk(key trust.Key, full bool) *roster.Change {
	for _, known := range d.history.Roster.Standbys() {
		if known.Key == key && known.Full != full && !d.history.Roster.ServerRevoked(key) {
			return &roster.Change{Standby: &known, StandbyLock: known.Lock, StandbyBars: known.Bars, StandbyFull: full}
		}
	}
	return nil
}

// Standbys lists the site's standbys.
func (d *Desk) Standbys(witnesses func() admission.Witnesses) []Standby {
	list := []Standby{}
	for _, known := range d.history.Roster.Standbys() {
		standby := Standby{Key: hex.EncodeToString(known.Key[:]), URL: known.URL, Lock: known.Lock, Bars: known.Bars, State: d.standbyState(known, witnesses)}
		if known.Tried != 0 {
			standby.Tried = time.Unix(known.Tried, 0).UTC()
		}
		list = append(list, standby)
	}
	return list
}

// StandbyState is that of the standby with a key, or empty if there is none.
func (d *Desk) StandbyState(key trust.Key, witnesses func() admission.Witnesses) StandbyState {
	for _, known := range d.history.Roster.Standbys() {
		if known.Key == key {
			return d.standbyState(known, witnesses)
		}
	}
	return ""
}

func (d *Desk) standbyState(known roster.Standby, witnesses func() admission.Witnesses) StandbyState {
	opened := func(log event.Span) bool {
		key, _ := d.history.Roster.ServerOf(log.Term)
		return key == known.Key
	}
	switch {
	case d.history.Roster.ServerRevoked(known.Key):
		return StandbyRevoked
	case slices.ContainsFunc(d.history.Roster.Vector(), opened):
		return StandbyUsed
	case known.Protocol != wire.Version:
		return StandbyOutdated
	case known.Full:
		return StandbyFull
	case time.UnixMilli(d.clock.Present()).Sub(time.Unix(known.Tried, 0)) > TryStandbyEvery:
		return StandbyUntried
	case !d.phonesKnow(known, witnesses):
		return StandbyPending
	case known.Lock == unlock.Open:
		return StandbyUnlocked
	}
	return StandbyReady
}

// phonesKnow reports whether some record of a standby's address is safe on the phones. One of an earlier standby there does
// not count, since phones do not dial a revoked one.
func (d *Desk) phonesKnow(standby roster.Standby, witnesses func() admission.Witnesses) bool {
	var records []event.Span
	for _, act := range d.history.Roster.Acts() {
		if told := act.Change.Standby; told != nil && told.Key == standby.Key && told.URL == standby.URL {
			records = append(records, act.Record.Span())
		}
	}
	return len(witnesses().Safe(event.SpansOf(records...))) > 0
}
