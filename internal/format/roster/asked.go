package roster

import (
	"time"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/names"
)

// A server may lack some of the roster, so the order of two terms does not say which of two acts came first, nor whether the
// operator who made one could see the other. Each act therefore says both.

// clocksDiffer is how far apart, in milliseconds, two servers' clocks can be while each agrees with the site's phones.
const clocksDiffer = int64(5 * time.Minute / time.Millisecond)

// Asked is the circumstances of an act. Releases up to 0.8.0 recorded none.
type Asked struct {
	// Time is in Unix milliseconds. It is zero unless two clocks agreed on it. Where they differ, a revocation has the later,
	// and an enrolment or a token the earlier, so that no one wrong clock can put a thief's after its revocation.
	Time int64 `cbor:"1,keyasint,omitempty"`
	// Knew covers every record on the act's subjects that its server held.
	Knew Vector `cbor:"2,keyasint,omitzero"`
	// Name is the name of a phone, as the operator gave it. Beside a Cancel, it makes that the revocation of the name.
	Name string `cbor:"3,keyasint,omitempty"`
	// Stored is set for a sign-out that waited in a folder, and so may have come before what it knew. It is when it was
	// put there, by its server's clock alone.
	Stored int64 `cbor:"4,keyasint,omitempty"`
}

// A subject is one thing that acts can disagree on.
type subject struct {
	about about
	line  event.PhoneID
	name  string
}

type about uint8

const (
	aboutSetting about = iota
	aboutRole
	aboutWard
	aboutWriteOff
	aboutGaps
	aboutCarer
	aboutPIN
	aboutPhoneName
	aboutTokenName
)

// subjects is what a change decides.
func (c *Change) subjects() (all []subject) {
	switch {
	case c.Enrol != nil:
		return []subject{{about: aboutPhoneName, name: names.Plain(c.Enrol.Name)}}
	case c.Token != nil && (!c.Token.Revoked || c.SignedOut != 0):
		return []subject{{about: aboutTokenName, name: names.Plain(c.Token.Name)}}
	case c.Set != nil && c.Set.isChosen():
		all = append(all, subject{about: aboutSetting, name: c.Set.Name})
	case c.Role != nil:
		all = append(all, subject{about: aboutRole, line: c.Role.Phone})
	case c.Assign != nil:
		all = append(all, subject{about: aboutWard, line: c.Assign.Line})
	case c.WriteOff != nil && c.WriteOff.Line != 0:
		all = append(all, subject{about: aboutWriteOff, line: c.WriteOff.Line})
	case c.WriteOff != nil:
		all = append(all, subject{about: aboutGaps})
	}
	for _, carer := range c.Carers {
		all = append(all, subject{about: aboutCarer, name: CarerKey(carer.Name)})
	}
	for _, name := range c.Relisted {
		all = append(all, subject{about: aboutCarer, name: CarerKey(name)})
	}
	if c.Asked != nil && c.Asked.Name != "" {
		all = append(all, subject{about: aboutPhoneName, name: names.Plain(c.Asked.Name)})
	}
	return all
}

// LetsIn reports whether a change is an enrolment or a new token.
func (c *Change) LetsIn() bool { return c.Enrol != nil || c.Token != nil && !c.Token.Revoked }

// ShutsOut reports whether a change revokes a phone, a slip or a token.
func (c *Change) ShutsOut() bool {
	return c.Revoke != 0 || c.Cancel != nil || c.Token != nil && c.Token.Revoked
}

// noteSubjects follows every record, void or not.
func (r *Roster) noteSubjects(at event.Position, c *Change) {
	for _, s := range c.subjects() {
		r.recordsOn[s] = r.recordsOn[s].Union(Vector{{Term: at.Term, From: 1, To: at.Seq}})
	}
}

// Dated gives a change that is about to be recorded its circumstances, if it is of a kind that can clash. It is given the time, as
// in Asked. A change that was asked for earlier, and has a time already, keeps that.
func (r *Roster) Dated(c Change, now int64) Change {
	subjects := c.subjects()
	if len(subjects) == 0 {
		return c
	}
	asked := Asked{Time: now}
	if c.Asked != nil {
		asked.Name, asked.Stored = c.Asked.Name, c.Asked.Stored
		if c.Asked.Time != 0 || c.Asked.Stored != 0 {
			asked.Time = c.Asked.Time
		}
	}
	for _, s := range subjects {
		asked.Knew = asked.Knew.Union(r.recordsOn[s])
	}
	c.Asked = &asked
	return c
}

// An origin is where a record is, and how it came about.
type origin struct {
	record event.Position
	asked  *Asked
}

// knew reports whether a record's server held another on the same subject. One with no circumstances goes by the order of terms.
func (o origin) knew(other origin) bool {
	if o.asked == nil || o.record.Term == other.record.Term {
		return other.record.Before(o.record)
	}
	return o.asked.Knew.Has(other.record)
}

func (o origin) time() int64 {
	if o.asked == nil {
		return 0
	}
	return o.asked.Time
}

// laterThan goes by the clocks alone, and is false if either record has no time.
func (o origin) laterThan(other origin) bool { return other.time() != 0 && o.time() > other.time() }

// surelyAfter is for when a mistake would let a thief in. It asks for more than two clocks that may differ.
func (o origin) surelyAfter(other origin) bool {
	return o.knew(other) || o.laterThan(other) && (o.record.Term > other.record.Term || o.time()-other.time() > clocksDiffer)
}
