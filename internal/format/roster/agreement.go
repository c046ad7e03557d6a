package roster

import (
	"slices"
	"time"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A kit is changed with the agreement of phones. A thief with the old kit can enrol phones of his own, so only senior ones
// count: those that were enrolled before he could have begun. He can revoke phones too, so a revoked one still counts
// towards how many must agree.

// SeniorAfter is how long a phone must have been enrolled before a server counts its agreement, unless it was among the site's first.
const SeniorAfter = 3 * 24 * time.Hour

// An Agreement is one phone's word that its user has typed a new kit's code.
type Agreement struct {
	_         struct{} `cbor:",toarray"`
	Phone     event.PhoneID
	Signature trust.Signature
}

// Agree signs a code with a phone's key.
func Agree(phone trust.Secret, site trust.Key, code trust.KitCode) Agreement {
	return Agreement{Phone: IDOf(phone.Key()), Signature: phone.Sign(trust.ForKitAgreement, slices.Concat(site[:], code[:]))}
}

// AgreementsNeeded is three, or most of a site's senior phones if that is fewer.
func AgreementsNeeded(seniors int) int { return min(event.SafeCopies, seniors/2+1) }

// CountPhones is how many enrolments pass a test, revoked or not.
func (r *Roster) CountPhones(test func(Member) bool) (n int) {
	for _, m := range r.members {
		if m.Line == m.Phone && test(m) {
			n++
		}
	}
	return n
}

func (r *Roster) noteRevoker(phone event.PhoneID, kit trust.Lineage) {
	if r.revokers == nil {
		r.revokers = map[event.PhoneID][]trust.Lineage{}
	}
	r.revokers[phone] = append(r.revokers[phone], kit)
}

// Counted is those of some agreements that are to a code, by senior phones that are not revoked. Each phone counts once.
func (r *Roster) Counted(agreements []Agreement, code trust.KitCode, senior func(Member) bool) []Agreement {
	return r.signedBy(agreements, code, func(m Member) bool { return !m.Revoked && senior(m) })
}

// CountedFor is Counted for a change that has been made. A phone that left only under the new kit was sound when it agreed.
// That goes by whose server revoked it, since a thief can choose where his records stand in the roster.
func (r *Roster) CountedFor(c *KitChange, code trust.KitCode, senior func(Member) bool) []Agreement {
	otherKit := func(kit trust.Lineage) bool { return !kit.Extends(c.Lineage) }
	return r.signedBy(c.Agreements, code, func(m Member) bool {
		return senior(m) && (!m.Revoked || !slices.ContainsFunc(r.revokers[m.Phone], otherKit))
	})
}

func (r *Roster) signedBy(agreements []Agreement, code trust.KitCode, counts func(Member) bool) (counted []Agreement) {
	seen := map[event.PhoneID]bool{}
	for _, a := range agreements {
		m, listed := r.Member(a.Phone)
		if !listed || !counts(m) || seen[m.Phone] {
			continue
		}
		if m.Key.Signed(trust.ForKitAgreement, slices.Concat(r.site[:], code[:]), a.Signature) {
			seen[m.Phone] = true
			counted = append(counted, a)
		}
	}
	return counted
}

// SeniorAt is a server's test of a phone, at a time in Unix milliseconds. It goes by what the roster says. A phone makes a
// test of its own, which a forged roster cannot pass.
func (r *Roster) SeniorAt(now int64) func(Member) bool {
	return func(m Member) bool {
		// A patient may be registered while the first phones are still joining. But a site that stays small takes Early
		// enrolments for ever, and a thief with the kit could make those.
		inFirstDays := m.Joined < r.members[0].Joined+SeniorAfter.Milliseconds()
		amongFirst := m.Early && (!r.Begun() || m.Record.Before(r.begun) || inFirstDays)
		return amongFirst || m.Joined <= now-SeniorAfter.Milliseconds()
	}
}

// Begun reports whether the site is known to have enrolled its first phones, and started work.
func (r *Roster) Begun() bool { return r.begun != event.Position{} || len(r.unlinked) > 0 }
