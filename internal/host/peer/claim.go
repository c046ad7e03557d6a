package peer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
)

// Path is where a server answers its peers.
const Path = "/peer"

const maxClaimSize = 32 << 10

// A Claim is what a server says of itself.
type Claim struct {
	// Process is drawn at each start. It tells a server from a running copy of its folder, which has the same key.
	Process string `json:"process"`
	// URL is the address that the server gives to phones.
	URL string `json:"url"`
	// Protocol is the version that it speaks to phones.
	Protocol int `json:"protocol,omitempty"`
	// Machine is its host's name. It is only shown.
	Machine string `json:"machine,omitempty"`
	Standing
	// Key is the key that signed the claim.
	Key trust.Key `json:"-"`
	// Kit is the one that made its server.
	Kit trust.Lineage `json:"-"`
	// Cert proves those two.
	Cert trust.Cert `json:"-"`
}

// A Standing is the part of a claim that changes.
type Standing struct {
	// Leading is true of a server that takes phones, and false of a spare.
	Leading bool `json:"leading"`
	// Term is the term that it is stamping in, if any.
	Term event.Term `json:"term,string"`
	// Phones is how many are in touch with it.
	Phones int `json:"phones,omitempty"`
	// HadPhones is true if any has been since it began to lead.
	HadPhones bool `json:"had_phones,omitempty"`
	// CrawlMS is the least that a leader's last few syncs took, if that is very long.
	CrawlMS int64 `json:"crawl_ms,omitempty"`
	// Relieves is true for a few seconds of a server that has taken over from such a leader, which still has the phones.
	Relieves bool `json:"relieves,omitempty"`
	// Mirror is true of a server that only copies, and will never take over.
	Mirror bool `json:"mirror,omitempty"`
	// DiskFailed is true of a server that could not take over.
	DiskFailed bool `json:"disk_failed,omitempty"`
	// Room is how many bytes of history its disk could take. Only a standby gives it, and only if its system will say.
	Room *uint64 `json:"room,omitempty"`
	// Standby is true of one that has no records, and waits until phones need it.
	Standby bool `json:"standby,omitempty"`
	// Lock is who can open its disk. Phones that can open a leader's can open that of any server of its kit.
	Lock unlock.Lock `json:"lock,omitempty"`
	// Barred is the phones that cannot. Only a standby and its leader tell each other, since other servers have the roster.
	Barred unlock.Barred `json:"barred,omitzero"`
	// Verdict is a leader's word to a standby that has asked, on whether the site can rely on it, or to any server that is revoked.
	Verdict string `json:"verdict,omitempty"`
}

// Outranks reports whether a server that stands as other must yield to s. The one that has the phones leads, since
// a server that they cannot reach is of no use to them however high its term. That holds before it has opened
// a term too, or both would open one, and stamp side by side.
func (s Standing) Outranks(other Standing) bool {
	switch {
	case !s.Leading:
		return false
	case s.Relieves != other.Relieves:
		return s.Relieves
	case s.Phones != other.Phones:
		return s.Phones > other.Phones
	case s.HadPhones != other.HadPhones:
		return s.HadPhones
	}
	return s.Term > other.Term
}

// An envelope is a claim on the wire.
type envelope struct {
	Claim     json.RawMessage `json:"claim"`
	Key       []byte          `json:"key"`
	Cert      []byte          `json:"cert"`
	Signature []byte          `json:"signature"`
}

// unbound stands in for the binding in a posted claim.
var unbound = make([]byte, 32)

// seal signs binding ‖ claim.
func seal(c Claim, id trust.Server, binding []byte) ([]byte, error) {
	claim, err := json.Marshal(c)
	if err != nil {
		return nil, err
	}
	signature := id.Secret.Sign(trust.ForPeerClaim, slices.Concat(binding, claim))
	return json.Marshal(envelope{Claim: claim, Key: id.Cert.Key[:], Cert: id.Cert.Proof(), Signature: signature[:]})
}

// open reads a claim that a server of the site signed with the binding.
func open(r io.Reader, site trust.Key, binding []byte) (Claim, error) {
	var e envelope
	if err := json.NewDecoder(io.LimitReader(r, maxClaimSize)).Decode(&e); err != nil {
		return Claim{}, fmt.Errorf("not a server's claim: %w", err)
	}
	cert := trust.CertOf(e.Key, e.Cert)
	var signature trust.Signature
	copy(signature[:], e.Signature)
	if !cert.From(site) {
		return Claim{}, errors.New("that server was made with another site's kit")
	}
	if !cert.Key.Signed(trust.ForPeerClaim, slices.Concat(binding, e.Claim), signature) {
		return Claim{}, errors.New("the claim was not signed for this connection")
	}
	c := Claim{Key: cert.Key, Kit: cert.Lineage, Cert: cert}
	err := json.Unmarshal(e.Claim, &c)
	return c, err
}
