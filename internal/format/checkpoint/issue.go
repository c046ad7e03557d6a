package checkpoint

import (
	"encoding/binary"
	"maps"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

const forContacts trust.Purpose = "lifeboat 1 contacts\n"

// An Issue is a checkpoint as phones keep it: with when each phone had last been heard, which tells a blank server
// whom to look for. That is signed apart, so that the checkpoint's text stays a few lines.
type Issue struct {
	_          struct{} `cbor:",toarray"`
	Checkpoint Checkpoint
	Contacts   []byte // for each line of the roster, its number and then, as a varint, how many seconds earlier
	Signature  trust.Signature
}

// Contacts is when each line of the roster was last heard, in Unix seconds.
type Contacts map[event.PhoneID]int64

// NewIssue signs a checkpoint and its contacts.
func NewIssue(c Checkpoint, contacts Contacts, server trust.Server) Issue {
	issue := Issue{Checkpoint: c.SignedBy(server)}
	for _, line := range slices.Sorted(maps.Keys(contacts)) {
		issue.Contacts = binary.BigEndian.AppendUint32(issue.Contacts, uint32(line))
		issue.Contacts = binary.AppendUvarint(issue.Contacts, uint64(max(0, c.Time-contacts[line])))
	}
	issue.Signature = server.Secret.Sign(forContacts, issue.contactsMessage())
	return issue
}

func (i Issue) contactsMessage() []byte { return pack.Encode([]any{i.Checkpoint.Name, i.Contacts}) }

// LastContacts decodes the contacts.
func (i Issue) LastContacts() Contacts {
	const lineBytes = 4
	contacts := Contacts{}
	for rest := i.Contacts; len(rest) > lineBytes; {
		ago, n := binary.Uvarint(rest[lineBytes:])
		if n <= 0 {
			break
		}
		contacts[event.PhoneID(binary.BigEndian.Uint32(rest))] = i.Checkpoint.Time - int64(ago)
		rest = rest[lineBytes+n:]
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
