package admission

import (
	"slices"
	"time"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// callLasts is longer than a device that is kept waiting takes to give up and dial again.
const callLasts = 20 * time.Second

// A Door keeps devices waiting while a server takes the place of a lost site. Any caller may be in a thief's hands until
// the operator has said which are not. The zero value is open to all.
type Door struct {
	toPhones, toServers bool        // it is shut to them
	kept                []trust.Key // these servers pass all the same

	phones  map[event.PhoneID]time.Duration // when each was last kept waiting
	servers map[trust.Key]time.Duration
}

// Shut keeps every device waiting.
func (d *Door) Shut() {
	*d = Door{toPhones: true, toServers: true, phones: map[event.PhoneID]time.Duration{}, servers: map[trust.Key]time.Duration{}}
}

// OpenTo lets in the phones, of which the lost ones must be revoked by now, and some servers. The other servers can be
// revoked only after the rebuild.
func (d *Door) OpenTo(servers []trust.Key) {
	*d = Door{toServers: true, kept: servers, servers: map[trust.Key]time.Duration{}}
}

// Open lets in every device.
func (d *Door) Open() { *d = Door{} }

// ShutToPhones reports whether phones are kept waiting.
func (d *Door) ShutToPhones() bool { return d.toPhones }

// PassPhone takes a phone that has proved who it is, and returns ErrNotYet if it must wait.
func (d *Door) PassPhone(phone event.PhoneID, now time.Duration) error {
	if !d.toPhones {
		return nil
	}
	d.phones[phone] = now
	return ErrNotYet
}

// PassServer is PassPhone for a spare or a mirror.
func (d *Door) PassServer(key trust.Key, now time.Duration) error {
	if !d.toServers || slices.Contains(d.kept, key) {
		return nil
	}
	d.servers[key] = now
	return ErrNotYet
}

// PhoneWaits reports whether a phone has lately been kept waiting.
func (d *Door) PhoneWaits(phone event.PhoneID, now time.Duration) bool {
	at, called := d.phones[phone]
	return called && now-at < callLasts
}

// ServerWaits is PhoneWaits for a spare or a mirror.
func (d *Door) ServerWaits(key trust.Key, now time.Duration) bool {
	at, called := d.servers[key]
	return called && now-at < callLasts
}
