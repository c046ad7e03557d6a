package roster

import (
	"maps"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/names"
)

// A Token lets the holder of a secret use the API, or stops it for good.
type Token struct {
	_       struct{}   `cbor:",toarray"`
	Hash    event.Hash // SHA-256 of the secret
	Name    string
	Role    string
	Revoked bool
}

// A Review names events of revoked phones and servers. Their bodies never go on the roster, which every phone keeps.
type Review struct {
	_      struct{} `cbor:",toarray"`
	Events []event.ID
	// Accepted is set once the operator has taken them into the history. Until then they wait for review.
	Accepted bool
}

// A Cancellation kills an unused invitation, on an old copy of its server's disk too. With no Slip, it kills every one
// in the name that was made without knowing of this record, whichever server made it, unless that is shown to be newer.
type Cancellation struct {
	_    struct{} `cbor:",toarray"`
	Slip SlipID
	Name string
}

// A SlipID names an invitation by a hash of its secret.
type SlipID [16]byte

// A Moment is when a server did something. Its time is in Unix milliseconds, and is zero unless two clocks agreed on it.
type Moment struct {
	_    struct{} `cbor:",toarray"`
	Term event.Term
	Time int64
}

// SurelyBefore goes by both the terms and the times. Terms alone mislead while two servers lead, and times alone
// once clocks have been set.
func (m Moment) SurelyBefore(other Moment) bool {
	return m.Term < other.Term && m.Time != 0 && m.Time < other.Time
}

// An Act is a record that an operator caused.
type Act struct {
	Record event.Position
	Change Change
}

// decisions is what operators have decided, apart from who is on the roll call.
type decisions struct {
	acts       []Act
	tokens     map[event.Hash]Token
	reviewed   map[event.ID]bool // true once accepted
	heldCharts map[event.ID][]byte
	lostCharts map[event.ID][]byte // taken from heldCharts by a write-off
	rejected   map[event.ID]bool
	flagged    map[event.ID]bool
	doubted    event.Spans
	cancelled  map[SlipID]bool
	renewals   map[string][]Moment // by name
	signOuts   map[string][]int64
	signIns    []SignIn
}

func (d *decisions) apply(at event.Position, c Change) {
	if d.tokens == nil {
		d.tokens = map[event.Hash]Token{}
		d.reviewed = map[event.ID]bool{}
		d.heldCharts = map[event.ID][]byte{}
		d.lostCharts = map[event.ID][]byte{}
		d.rejected = map[event.ID]bool{}
		d.flagged = map[event.ID]bool{}
		d.cancelled = map[SlipID]bool{}
		d.renewals = map[string][]Moment{}
		d.signOuts = map[string][]int64{}
	}
	if c.byOperator() {
		d.acts = append(d.acts, Act{Record: at, Change: c})
	}
	// Neither a revocation nor an acceptance can be undone, so the order of two servers' logs does not matter.
	if c.Token != nil && !d.tokens[c.Token.Hash].Revoked {
		d.tokens[c.Token.Hash] = *c.Token
	}
	if c.Token != nil && c.SignedOut != 0 {
		name := names.Plain(c.Token.Name)
		d.signOuts[name] = append(d.signOuts[name], c.SignedOut)
	}
	if c.SignIn != nil {
		d.signIns = append(d.signIns, *c.SignIn)
	}
	if c.Cancel != nil && c.Cancel.Slip == (SlipID{}) {
		name := names.Plain(c.Cancel.Name)
		d.renewals[name] = append(d.renewals[name], Moment{Term: at.Term, Time: c.Renewed})
	} else if c.Cancel != nil {
		d.cancelled[c.Cancel.Slip] = true
	}
	for _, id := range c.Reject {
		d.rejected[id] = true
	}
	for _, id := range c.Flagged {
		d.flagged[id] = true
	}
	if len(c.Doubted) > 0 {
		d.doubted = d.doubted.Union(c.Doubted)
	}
	if off := c.WriteOff; off != nil && off.Line != 0 && !off.Undo {
		for id, charts := range d.heldCharts {
			if id.Phone == off.Line {
				d.lostCharts[id] = charts
				delete(d.heldCharts, id)
			}
		}
	}
	if c.Review != nil {
		for _, id := range c.Review.Events {
			d.reviewed[id] = d.reviewed[id] || c.Review.Accepted
			if c.HeldCharts != nil {
				d.heldCharts[id] = c.HeldCharts
			}
		}
	}
}

func (c Change) byOperator() bool {
	return c.Revoke != 0 || c.Retire != 0 || c.Close != nil || c.WriteOff != nil || c.RevokeServer != nil || c.KitChange != nil || c.Token != nil || c.Cancel != nil || c.Assign != nil ||
		c.Role != nil || len(c.Carers)+len(c.Relisted) > 0 ||
		len(c.Dismiss) > 0 || len(c.Reject) > 0 || c.Standby != nil || c.Set != nil && !c.Set.Default || c.Review != nil && c.Review.Accepted || c.Founding != nil && c.Founding.Confirmed
}

// AskedFor reports whether the change is one that somebody asks for. A server makes some acts by itself: it tries its
// standbys, publishes its keys, and ends whatever slips other servers may have made in a new slip's name.
func (c Change) AskedFor() bool {
	own := c.Standby != nil || c.Set != nil && c.Set.Name == SettingHandoverKey || c.Cancel != nil && c.Cancel.Slip == SlipID{} && c.Asked == nil
	return c.byOperator() && !own
}

// Acts is the operators' records, in order. It is the roster's own list, to be read and not kept.
func (r *Roster) Acts() []Act { return slices.Clip(r.acts) }

// Token finds a token by the hash of its secret.
func (r *Roster) Token(hash event.Hash) (Token, bool) {
	t, known := r.tokens[hash]
	return t, known
}

// Tokens is every token, revoked or not, in no order.
func (r *Roster) Tokens() []Token { return slices.Collect(maps.Values(r.tokens)) }

// Reviewed is every event that has been held for review, and whether it was accepted. It is to be read and not kept.
func (r *Roster) Reviewed() map[event.ID]bool { return r.reviewed }

// HeldCharts is those of the change that listed an event for review, until its phone is next written off.
// Releases up to 0.7.0 gave none.
func (r *Roster) HeldCharts(id event.ID) []byte { return r.heldCharts[id] }

// LostCharts is what HeldCharts gave for an event until a write-off ended that.
func (r *Roster) LostCharts(id event.ID) []byte { return r.lostCharts[id] }

// EverReviewed is the events that have been listed for review, or rejected, in no order.
func (r *Roster) EverReviewed() []event.ID {
	return slices.AppendSeq(slices.Collect(maps.Keys(r.reviewed)), maps.Keys(r.rejected))
}

// Rejected reports whether an operator has rejected an event, and none has accepted it. An acceptance prevails
// whichever came first, since it has put the event in the history.
func (r *Roster) Rejected(id event.ID) bool { return r.rejected[id] && !r.reviewed[id] }

// Accepted reports whether an operator has accepted an event under review.
func (r *Roster) Accepted(id event.ID) bool { return r.reviewed[id] }

// Flagged is the imported events of other sites' revoked phones, accepted or not. It is to be read and not kept.
func (r *Roster) Flagged() map[event.ID]bool { return r.flagged }

// Doubted is the positions of the writes that came from tokens after their revocation, accepted or not.
func (r *Roster) Doubted() event.Spans { return r.doubted }

// Untrusted is those of some positions that may have been stamped after a revocation, by a server that had not heard of it.
func (a Act) Untrusted(of event.Spans) event.Spans {
	return Member{RevokedIn: a.Record.Term, Trusted: a.Change.Stamped, Bounded: a.Change.Bounded}.Untrusted(of)
}

// SignOuts is the times at which a name's tokens were ended, in whichever folders they were. It is to be read and not kept.
func (r *Roster) SignOuts(name string) []int64 { return slices.Clip(r.signOuts[names.Plain(name)]) }

// Renewals is when every invitation in a name has been cancelled, as to make a new one. It is to be read and not kept.
func (r *Roster) Renewals(name string) []Moment { return slices.Clip(r.renewals[names.Plain(name)]) }

// Cancelled reports whether an invitation has been cancelled.
func (r *Roster) Cancelled(slip SlipID) bool { return r.cancelled[slip] }
