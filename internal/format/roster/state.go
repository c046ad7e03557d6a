package roster

import (
	"fmt"
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/names"
	"lifeboat/internal/model/trust"
)

// state is the logs folded in term order.
type state struct {
	members         []Member
	byLine          map[event.PhoneID]int
	byName          map[string]int
	clones          []Clone
	former          map[event.PhoneID]string // the wards of imported events' authors
	later           map[event.PhoneID]bool   // those of them that the first import did not have
	writtenOffWhole []event.PhoneID
	unchecked       Unchecked
	unsentOff       stretch.Ranges
	formerCopied    []event.PhoneID
	docketed        stretch.Ranges
	imports         imports
	continued       continued
	addresses       []string
	standbys        []Standby
	servers         []Sighting
	certified       []trust.Cert // as sightings gave them, and not yet checked
	dealing         Dealing
	leftShares
	groupsDealt int64
	barsRevoked bool
	heldForRole stretch.Ranges  // forbidden by a role that their phone has since left
	unerased    []event.PhoneID // revoked for good, and not by retiring
	settings    map[string]string
	carers      map[string]Carer  // by CarerKey
	everCarers  map[string]string // the names of those, and of the removed
	logged      []LogExtent
	namesakes   []Namesake
	noteKeys    []NoteKey
	writtenOff  event.Spans
	givenUp     event.Spans
	closed      bool
	archived    event.Spans
	wasArchived event.Spans
	salvaged    event.Spans
	admitted    event.Spans
	traces      []RecordedTrace
	relics      []Relic
	reached     event.Spans
	revoked     map[trust.Key]Revocation
	cutOffs     []cutOff
	opened      int64
	kits
	lineage
	opinions
	usedNames map[subject]usedName
	decisions
	voidActs
	vouched
	losses losses
}

// refold starts from nothing. Revocations of servers go first, since they void other records.
func (r *Roster) refold() {
	r.state = state{byLine: map[event.PhoneID]int{}, byName: map[string]int{}, revoked: map[trust.Key]Revocation{}}
	r.opinions, r.usedNames = newOpinions(), map[subject]usedName{}
	var revoking []Act
	changes := map[event.Term][]Change{}
	for _, term := range r.terms {
		for i, record := range r.logs[term].records {
			c := decode(record)
			changes[term] = append(changes[term], c)
			if c.RevokeServer != nil || c.KitChange != nil {
				revoking = append(revoking, Act{Record: event.Position{Term: term, Seq: uint32(i + 1)}, Change: c})
			}
		}
	}
	r.foldRevocations(revoking)
	for _, term := range r.terms {
		for i, c := range changes[term] {
			r.apply(event.Position{Term: term, Seq: uint32(i + 1)}, c)
		}
	}
	r.holdPhones()
}

// foldNewest takes in the last n records of a term.
func (r *Roster) foldNewest(term event.Term, n int) {
	records := r.logs[term].records
	for i := len(records) - n; i < len(records); i++ {
		c := decode(records[i])
		if term != r.Highest() || c.RevokeServer != nil || c.KitChange != nil || c.Open != nil && c.Open.Cert.Lineage != r.kit || r.holding {
			r.refold()
			return
		}
		r.apply(event.Position{Term: term, Seq: uint32(i + 1)}, c)
	}
	r.holdPhones()
}

func (r *Roster) apply(at event.Position, c Change) {
	r.noteCiter(at.Term, c)
	if c.KitChange != nil {
		r.applyKitChange(at, c)
		return
	}
	r.fold(at, &c)
	r.bindNames(at, &c)
}

func (r *Roster) fold(at event.Position, c *Change) {
	r.noteSubjects(at, c)
	if r.isVoid(at) {
		r.applyVoid(at, *c)
	} else {
		r.applyValid(at, *c)
	}
}

func (r *Roster) applyValid(at event.Position, c Change) {
	r.replaceHeld(c)
	r.lineage.apply(at, c)
	r.noteHeard(at.Term, c)
	r.decisions.apply(at, c)
	r.noteServer(c)
	r.noteLogged(c)
	r.noteLeftShares(c)
	r.losses.apply(c)
	switch {
	case c.Open != nil:
		r.opened = c.Open.Time
	case c.Enrol != nil:
		r.closed, r.archived = false, nil
		id := IDOf(c.Enrol.Key)
		r.admit(Member{
			Line: id, Phone: id, Name: c.Enrol.Name, Ward: c.Enrol.Ward, FirstWard: c.Enrol.Ward, Key: c.Enrol.Key,
			Early: c.Enrol.Early, Override: c.Override, Record: at, Joined: c.Joined, Role: c.EnrolledAs, FirstRole: c.EnrolledAs,
		})
	case c.Clone != nil:
		if i, ok := r.byLine[c.Clone.Phone]; ok {
			r.members[i].Copied = true
			m := r.members[i]
			m.Line = c.Clone.Line()
			m.Record = at
			m.WrittenOff = c.Superseded
			m.Superseded = c.Superseded
			m.Name = fmt.Sprintf("%s (copy %04x)", m.Name, uint16(m.Line))
			r.admit(m)
			r.clones = append(r.clones, *c.Clone)
		}
	case c.Unchecked != nil:
		r.unchecked = Unchecked{At: r.unchecked.At.Union(c.Unchecked.At), More: r.unchecked.More + c.Unchecked.More}
	case c.Forked != 0:
		if i, ok := r.byLine[c.Forked]; ok {
			r.members[i].Copied = true
		}
	case c.Revoke != 0:
		r.revoke(at, c, false)
	case c.Before != nil:
		r.noteBefore(*c.Before)
	case len(c.Dismiss) > 0:
		r.dismissed = r.dismissed.Union(c.Dismiss)
	case len(c.Admitted) > 0:
		r.admitted = r.admitted.Union(c.Admitted)
	case len(c.Salvaged) > 0:
		r.salvaged = r.salvaged.Union(c.Salvaged)
	case c.Trace != nil:
		r.traces = append(r.traces, RecordedTrace{Trace: *c.Trace, Record: at})
	case len(c.Relics) > 0:
		r.relics = append(r.relics, c.Relics...)
	case len(c.Vouch) > 0:
		r.vouch(c.Vouch)
	case len(c.Forgery) > 0:
		r.noteForgery(c.Forgery[0].First(), at.Term)
	case len(c.Former) > 0:
		r.noteFormer(c.Former)
	case c.Import != nil:
		r.imports.add(*c.Import)
		if r.continued.name(c.Import.InPlace); c.Import.Ended {
			r.continued.settled = r.admitted
		}
	case len(c.Docketed) > 0:
		r.docketed = r.docketed.Union(c.Docketed)
	case len(c.FormerCopied) > 0:
		r.formerCopied = slices.Concat(r.formerCopied, c.FormerCopied)
	case c.Retire != 0:
		if i, ok := r.byLine[c.Retire]; ok {
			r.members[i].Retiring = true
		}
	case c.Close != nil:
		r.close(*c.Close)
	case c.Assign != nil:
		r.assign(at, new(c))
	case c.Role != nil:
		r.changeRole(at, new(c))
	case len(c.Carers)+len(c.Relisted) > 0:
		r.changeCarers(at, new(c))
	case len(c.NoteKeys) > 0:
		r.noteKeys = append(r.noteKeys, c.NoteKeys...)
	case c.WriteOff != nil && c.WriteOff.Line != 0:
		r.writeOffLine(at, new(c))
	case c.WriteOff != nil:
		r.writeOffGaps(at, new(c))
	case len(c.Reached) > 0:
		r.reached = r.reached.Union(c.Reached)
	case len(c.Found) > 0:
		r.writtenOff = r.writtenOff.Minus(c.Found)
		r.givenUp = r.givenUp.Minus(c.Found)
	case c.Standby != nil:
		r.noteStandby(*c.Standby, c.StandbyLock, c.StandbyBars, c.StandbyFull)
	case c.GroupsDealt != 0:
		r.groupsDealt = c.GroupsDealt
	case c.BarRevoked:
		r.barsRevoked = true
	case c.Dealing != nil:
		r.noteDealing(*c.Dealing)
	case c.Set != nil:
		r.set(at, new(c))
	case c.Address != "":
		r.addresses = slices.Insert(slices.DeleteFunc(r.addresses, func(a string) bool { return a == c.Address }), 0, c.Address)
	}
}

func (r *Roster) admit(m Member) {
	if _, taken := r.byLine[m.Line]; !taken {
		if i, taken := r.byName[names.Plain(m.Name)]; taken {
			r.members[i].Label = fmt.Sprintf("%s (former %04x)", m.Name, uint16(r.members[i].Line))
		}
		m.Label = m.Name
		r.byLine[m.Line] = len(r.members)
		r.byName[names.Plain(m.Name)] = len(r.members)
		r.members = append(r.members, m)
	}
}

// revoke shuts out every line of a phone, and reports whether any was not so already.
func (r *Roster) revoke(at event.Position, c Change, held bool) (changed bool) {
	r.noteRevoker(c.Revoke, r.logs[at.Term].kit)
	for i := range r.members {
		if m := &r.members[i]; m.Phone == c.Revoke && !m.Revoked {
			m.Revoked = true
			m.Held = held
			m.RevokedIn = at.Term
			m.Trusted = c.Stamped
			m.Bounded = c.Bounded
			if !held { // a stolen server must not vouch for a thief's writes
				m.Written, m.Seized = c.Written, c.Seized
			}
			m.Retired = c.Erased && m.Line == m.Phone
			m.ErasedBoots = c.ErasedBoots
			changed = true
		}
	}
	if changed && !held && !c.Erased {
		r.unerased = append(r.unerased, c.Revoke)
	}
	return changed
}

func (r *Roster) close(c Closing) {
	r.closed = true
	r.archived = r.archived.Union(c.Archived)
	r.wasArchived = r.wasArchived.Union(c.Archived)
	for i := range r.members {
		if m := &r.members[i]; m.Line == m.Phone && !m.Revoked {
			m.Retiring = true
		}
	}
}

// Members is every line, in order of enrolment. It is the roster's own list, to be read and not kept.
func (r *Roster) Members() []Member { return slices.Clip(r.members) }

// Size is how many lines there are.
func (r *Roster) Size() int { return len(r.members) }

// Phones is how many enrolments are not revoked.
func (r *Roster) Phones() (n int) {
	for i := range r.members {
		if m := &r.members[i]; m.Line == m.Phone && !m.Revoked {
			n++
		}
	}
	return n
}

// Member finds a line.
func (r *Roster) Member(line event.PhoneID) (Member, bool) {
	if i, ok := r.byLine[line]; ok {
		return r.members[i], true
	}
	return Member{}, false
}

// LineOf is the line of the device that has had these boots, oldest first: the phone's own unless it is a known clone.
func (r *Roster) LineOf(phone event.PhoneID, boots []uint64) event.PhoneID {
	for _, boot := range slices.Backward(boots) {
		if c := (Clone{Phone: phone, Boot: boot}); slices.Contains(r.clones, c) {
			return c.Line()
		}
	}
	return phone
}

// Addresses is where the site's servers have been, newest first.
func (r *Roster) Addresses() []string { return slices.Clone(r.addresses) }

// WrittenOff is the positions that the operator has stopped waiting for.
func (r *Roster) WrittenOff() event.Spans { return r.writtenOff }

// OnceWrittenOff is WrittenOff, with the positions whose write-off an operator has undone.
func (r *Roster) OnceWrittenOff() event.Spans { return r.givenUp }

// Reached is the positions that exist in terms whose last entries a server has found missing.
func (r *Roster) Reached() event.Spans { return r.reached }

// Closed reports whether the mission has been closed, and no phone has been enrolled since.
func (r *Roster) Closed() bool { return r.closed }

// Archived is the positions for which a closed mission's checked archives stand in for the phones' copies. It is empty
// once the mission has been opened again, since no server can be rebuilt from an archive.
func (r *Roster) Archived() event.Spans { return r.archived }

// OnceArchived is Archived, with the positions that were archived before the mission was opened again.
func (r *Roster) OnceArchived() event.Spans { return r.wasArchived }

// Opened is when the highest term was opened, in Unix seconds.
func (r *Roster) Opened() int64 { return r.opened }

// Void is the positions that are kept out of the history until they are admitted.
func (r *Roster) Void() event.Spans {
	return r.beyondRevocations().Union(r.Continued()).Minus(r.admitted)
}

// beyondRevocations is the positions that revoked servers' terms had not reached when they were revoked.
func (r *Roster) beyondRevocations() event.Spans {
	var void event.Spans
	for _, term := range r.terms {
		if v, revoked := r.revoked[r.logs[term].server]; revoked {
			void = append(void, event.Spans{{Term: term, From: 1, To: event.MaxSeq}}.Minus(v.Positions)...)
		}
	}
	return void
}

// Admitted is the positions that an operator has let into the history. Only a sound server's seal counts there.
func (r *Roster) Admitted() event.Spans { return r.admitted }

// Salvaged is the void positions whose events have been made safe in the history, at other positions.
func (r *Roster) Salvaged() event.Spans { return r.salvaged }

// Sealer is the key that may seal a span on behalf of term by, if any may.
func (r *Roster) Sealer(by event.Term, s event.Span) (trust.Key, bool) {
	key, ok := r.ServerOf(by)
	if !ok || !r.HasTerm(s.Term) || by < s.Term {
		return key, false
	}
	v, revoked := r.revoked[key]
	return key, !revoked || v.Positions.Covers(s) && len(v.Roster.OfTerm(by)) > 0
}
