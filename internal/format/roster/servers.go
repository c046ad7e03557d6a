package roster

import (
	"slices"

	"lifeboat/internal/model/trust"
)

// A Sighting is a server's note of another that has made itself known without opening a term: a spare, a mirror or a
// standby. Whoever has the kit can make one, and copy every record with it, so the site must be able to see that.
type Sighting struct {
	_    struct{} `cbor:",toarray"`
	Key  trust.Key
	Time int64 // Unix seconds; in Servers, zero if no record says when
}

// noteServer adds any server that a record names.
func (r *Roster) noteServer(c Change) {
	var seen Sighting
	switch {
	case c.Open != nil:
		seen = Sighting{Key: c.Open.Cert.Key, Time: c.Open.Time}
	case c.Sighting != nil:
		seen = *c.Sighting
		if c.Certified != nil {
			r.certified = append(r.certified, *c.Certified)
		}
	case c.Standby != nil:
		seen = Sighting{Key: c.Standby.Key, Time: c.Standby.Tried}
	case c.RevokeServer != nil && r.ServerRevoked(c.RevokeServer.Key):
		seen = Sighting{Key: c.RevokeServer.Key}
	default:
		return
	}
	if !r.KnowsServer(seen.Key) {
		r.servers = append(r.servers, seen)
	}
}

// KnowsServer reports whether any record names a server.
func (r *Roster) KnowsServer(key trust.Key) bool {
	return slices.ContainsFunc(r.servers, func(known Sighting) bool { return known.Key == key })
}

// HasCert reports whether a sighting has given a server's certificate.
func (r *Roster) HasCert(cert trust.Cert) bool { return slices.Contains(r.certified, cert) }

// OnlyServer reports whether the records name one server, and no other.
func (r *Roster) OnlyServer(key trust.Key) bool {
	return len(r.servers) == 1 && r.servers[0].Key == key
}

// Servers is every server that the site has had, as it was first seen, the oldest first. It is the roster's own list, to
// be read and not kept.
func (r *Roster) Servers() []Sighting { return slices.Clip(r.servers) }
