package roster

import (
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// AnyServerRevoked reports whether the site has revoked a server.
func (r *Roster) AnyServerRevoked() bool { return len(r.revoked) > 0 }

// Excludes reports whether a revocation keeps out of the history a run that was sealed for term by. That is so if
// a revoked server sealed it too late, or stamped any of it too late, or if it may be part of a forgery.
// A docket is always excluded.
func (r *Roster) Excludes(by event.Term, s event.Span, seal uint64) bool {
	if run.IsDocket(s) {
		return true
	}
	if !r.AnyServerRevoked() {
		return false
	}
	stamper, _ := r.ServerOf(s.Term)
	_, valid := r.Sealer(by, s)
	revocation, revoked := r.revoked[stamper]
	void := revoked && len(event.Spans{s}.Minus(revocation.Positions).Minus(r.admitted)) > 0
	void = void || r.Continues(s.Term) && !r.admitted.Covers(s)
	return r.CanVerify(by, s) && (!valid || void || len(r.Disavowed(by, s, seal)) > 0)
}

// CanVerify reports whether the roster has the openings that it takes to judge a seal: that of the run's own term, and
// that of the term by, in which it was sealed.
func (r *Roster) CanVerify(by event.Term, s event.Span) bool {
	return r.logs[by] != nil && (r.HasTerm(s.Term) || run.IsDocket(s))
}

// EverSealed is a roster that accepts the seals of revoked servers too. It tells an excluded run from a forged one.
type EverSealed struct{ *Roster }

// Sealer is the key of the server that opened term by.
func (r EverSealed) Sealer(by event.Term, _ event.Span) (trust.Key, bool) { return r.ServerOf(by) }

// Disowned finds a phone whose enrolment a server's revocation has undone. It counts as a revoked phone: it gets
// nothing, and may hand over what it holds, since the enrolment may only have been unknown to the revoking server.
func (r *Roster) Disowned(phone event.PhoneID) (Member, bool) {
	if i := slices.IndexFunc(r.disowned, func(m Member) bool { return m.Phone == phone }); i >= 0 {
		return r.disowned[i], true
	}
	return Member{}, false
}

// AllDisowned is every such phone that has no valid enrolment either.
func (r *Roster) AllDisowned() []Member {
	return slices.DeleteFunc(slices.Clone(r.disowned), func(m Member) bool {
		_, listed := r.Member(m.Line)
		return listed
	})
}

// EverEnrolled finds an enrolment, even one that a server's revocation has made void.
func (r *Roster) EverEnrolled(phone event.PhoneID) (Member, bool) {
	if member, ok := r.Member(phone); ok {
		return member, member.Phone == phone
	}
	return r.Disowned(phone)
}

// Doubts reports whether a write with no stamp may be a thief's, who can sign anything with a stolen phone. What that phone
// was known to have written before is believed, unless a stolen phone brings it.
func (r *Roster) Doubts(id event.ID, broughtBy event.PhoneID) bool {
	author, _ := r.EverEnrolled(id.Phone)
	bringer, _ := r.EverEnrolled(broughtBy)
	return author.Revoked && (bringer.Revoked || !author.Written.Has(id))
}
