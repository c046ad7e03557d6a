package roster

import (
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// A Role says what a phone may do. A phone of any role keeps copies and shares, and helps to rebuild a server.
type Role uint8

// The roles. A phone that was enrolled with none is a carer's.
const (
	RoleCarer  Role = iota // it reads and writes
	RoleReader             // it only reads
	RoleHolder             // it does neither, and its copies are encrypted for the site's servers
)

var roleNames = []string{"carer", "reader", "holder"}

// Reads reports whether a phone of this role may be sent records that it can read.
func (r Role) Reads() bool { return r == RoleCarer || r == RoleReader }

// Writes reports whether a phone of this role may add to the history.
func (r Role) Writes() bool { return r == RoleCarer }

// String calls a role from a later release a holder, since it is given no more rights than that.
func (r Role) String() string { return roleNames[min(r, RoleHolder)] }

// MarshalText gives the role's name.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads a role's name, in any case.
func (r *Role) UnmarshalText(text []byte) error {
	i := slices.Index(roleNames, strings.ToLower(string(text)))
	if i < 0 {
		return fmt.Errorf("%.40q is not a phone's role; use carer, reader or holder", text)
	}
	*r = Role(i)
	return nil
}

// A RoleChange gives a phone, and every copy of it, another role.
type RoleChange struct {
	_     struct{} `cbor:",toarray"`
	Phone event.PhoneID
	Role  Role
}

func (r *Roster) changeRole(at event.Position, c *Change) {
	change := c.Role
	r.heldForRole = r.heldForRole.Union(stretch.RangesOf(c.Forbidden...))
	for id := range r.reviewed {
		if id.Phone == change.Phone && r.RoleForbids(id) {
			r.heldForRole.Add(id)
		}
	}
	s := subject{about: aboutRole, line: change.Phone}
	r.say(s, wordOf(at, c, change.Role.String(), int(change.Role)))
	for i := range r.members {
		if m := &r.members[i]; m.Phone == change.Phone {
			r.replayRoles(m, r.words[s])
		}
	}
}

// replayRoles takes a phone through its roles in order, since an act that comes late may belong between two others.
func (r *Roster) replayRoles(m *Member, roles []word) {
	m.Role, m.WrittenAsCarer, m.StampedAsCarer, m.StampedWithoutRole = m.FirstRole, nil, nil, nil
	for _, w := range roles {
		c := w.change
		switch wrote, writes := m.Role.Writes(), c.Role.Role.Writes(); {
		case c.Asked == nil || wrote && !writes:
			m.WrittenAsCarer = m.WrittenAsCarer.Union(c.Written)
			m.StampedAsCarer = m.StampedAsCarer.Union(c.Stamped)
		case !wrote && writes:
			m.StampedWithoutRole = m.StampedWithoutRole.Union(r.stampedBefore(w).Minus(m.StampedAsCarer))
		}
		m.Role = c.Role.Role
	}
}

// stampedBefore is the positions that an act lists, and all those of earlier terms, of which its server may have known only a part.
func (r *Roster) stampedBefore(w word) (before event.Spans) {
	for _, term := range r.terms {
		if term < w.record.Term {
			before = append(before, event.Span{Term: term, From: 1, To: event.MaxSeq})
		}
	}
	return before.Union(w.change.Stamped)
}

// RoleForbids reports whether a write must stay out of the history until an operator accepts it, because its phone is
// not a carer's, or was not when the write became known. A write that the phone was known to have made while it was one is allowed.
func (r *Roster) RoleForbids(id event.ID) bool {
	i, listed := r.byLine[id.Phone]
	byPresentRole := listed && !r.members[i].Role.Writes() && !r.members[i].WrittenAsCarer.Has(id)
	return (byPresentRole || r.heldForRole.Has(id)) && !r.reviewed[id]
}

// MayWrite reports whether the phone is a carer's, and is not revoked.
func (m *Member) MayWrite() bool { return !m.Revoked && m.Role.Writes() }

// LostItsRight reports whether AfterItsRight can give anything.
func (m *Member) LostItsRight() bool { return !m.MayWrite() || len(m.StampedWithoutRole) > 0 }

// AfterItsRight is those of some positions at which a server may have stamped the phone's writes without having heard that it
// was revoked, or was no longer a carer's.
func (m *Member) AfterItsRight(of event.Spans) (after event.Spans) {
	after = of.Intersect(m.StampedWithoutRole)
	if m.Revoked {
		after = after.Union(m.Untrusted(of))
	}
	if !m.Role.Writes() {
		after = after.Union(of.Minus(m.StampedAsCarer))
	}
	return after
}
