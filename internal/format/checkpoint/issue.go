package checkpoint

import (
	"maps"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

const forContacts trust.Purpose = "lifeboat 1 contacts\n"

// An Issue is a checkpoint as phones keep it: with when each phone had last been heard and what it held, which tells
// a blank server whom to look for. That is signed apart, so that the checkpoint's text stays a few lines.
type Issue struct {
	_          struct{} `cbor:",toarray"`
	Checkpoint Checkpoint
	Contacts   []byte // encoded and deflated
	Signature  trust.Signature
}

// Contacts is what was last known of each line of the roster.
type Contacts map[event.PhoneID]Contact

// A Contact is a phone as a server last heard it.
type Contact struct {
	Time  int64       // Unix seconds
	Pages event.Spans // that it held whole and readable
}

// Limits on the contacts. A phone's newest stretches of pages are kept.
const (
	mostStretches    = 64
	maxContactsBytes = 8 << 20
)

type packedContact struct {
	_     struct{} `cbor:",toarray"`
	Line  event.PhoneID
	Ago   int64 // seconds before the checkpoint's time
	Pages event.Spans
}

// NewIssue signs a checkpoint and its contacts.
func NewIssue(c Checkpoint, contacts Contacts, server trust.Server) Issue {
	var packed []packedContact
	for _, line := range slices.Sorted(maps.Keys(contacts)) {
		pages := contacts[line].Pages
		packed = append(packed, packedContact{Line: line, Ago: max(0, c.Time-contacts[line].Time), Pages: pages[max(0, len(pages)-mostStretches):]})
	}
	issue := Issue{Checkpoint: c.SignedBy(server), Contacts: pack.Deflate(pack.Encode(packed))}
	issue.Signature = server.Secret.Sign(forContacts, issue.contactsMessage())
	return issue
}

func (i Issue) contactsMessage() []byte { return pack.Encode([]any{i.Checkpoint.Name, i.Contacts}) }

// LastContacts decodes the contacts. There are none if they are malformed.
func (i Issue) LastContacts() Contacts {
	var packed []packedContact
	data, err := pack.Inflate(i.Contacts, maxContactsBytes)
	if err == nil {
		_, err = pack.DecodeFirst(data, &packed) // release 0.8.0 wrote more after it
	}
	if err != nil {
		return nil
	}
	contacts := Contacts{}
	for _, c := range packed {
		contacts[c.Line] = Contact{Time: i.Checkpoint.Time - c.Ago, Pages: c.Pages}
	}
	return contacts
}

// Signers is what a roster knows of servers' keys.
type Signers interface {
	ServerOf(event.Term) (trust.Key, bool)
	ServerRevoked(trust.Key) bool
}

// Genuine reports whether the server that opened the issue's term signed all of it, and has not been revoked.
func (i Issue) Genuine(site trust.Key, signers Signers) bool {
	c := i.Checkpoint
	key, opened := signers.ServerOf(c.Name.Term)
	if !opened || key != c.Server.Key || c.Site != site || signers.ServerRevoked(key) {
		return false
	}
	return c.Authentic() && key.Signed(forContacts, i.contactsMessage(), i.Signature)
}
