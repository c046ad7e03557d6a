package roster

import (
	"slices"

	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
)

// A Standby is a machine with a server's key and no records, which phones turn to when they can reach no server.
// A later record of the same key or address replaces an earlier one.
type Standby struct {
	_        struct{} `cbor:",toarray"`
	Key      trust.Key
	URL      string
	Protocol int   // the version that it speaks
	Tried    int64 // when a server last reached it at that address, in Unix seconds; zero if none has
	// Lock is its record's StandbyLock.
	Lock unlock.Lock `cbor:"-"`
	// Bars is its record's StandbyBars.
	Bars uint32 `cbor:"-"`
	// Full is its record's StandbyFull.
	Full bool `cbor:"-"`
}

func (r *Roster) noteStandby(s Standby, lock unlock.Lock, bars uint32, full bool) {
	s.Lock, s.Bars, s.Full = lock, bars, full
	r.standbys = slices.DeleteFunc(r.standbys, func(old Standby) bool { return old.Key == s.Key || old.URL == s.URL })
	r.standbys = append(r.standbys, s)
}

// Standbys is every standby, revoked and used ones too. It is the roster's own list, to be read and not kept.
func (r *Roster) Standbys() []Standby { return slices.Clip(r.standbys) }

// StandbyAddresses is where the standbys are that have not been revoked.
func (r *Roster) StandbyAddresses() (urls []string) {
	for _, s := range r.standbys {
		if !r.ServerRevoked(s.Key) {
			urls = append(urls, s.URL)
		}
	}
	return urls
}
