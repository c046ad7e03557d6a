package roster

import (
	"slices"

	"lifeboat/internal/model/unlock"
)

// mostBarred bounds a server's identity, which takes about 3 KB for each phone that it is locked against.
const mostBarred = 1000

// HasPhonesToBar reports whether any phone was revoked with its secrets, and disks are not yet locked against such phones.
// One that retired has erased them. One whose revocation is only held may be the site's own, and all that a restart has.
func (r *Roster) HasPhonesToBar() bool { return len(r.unerased) > 0 && !r.barsRevoked }

// HasPhonesToUpgrade reports whether a phone that is still expected has met no server since 0.7.0.
func (r *Roster) HasPhonesToUpgrade() bool {
	return slices.ContainsFunc(r.Members(), func(m Member) bool { return !m.Revoked && !m.WrittenOff && r.RescueAddress(m.Phone).Phone == 0 })
}

// Barred is the phones that every server's disk is to be locked against. It is nil if the roster does not say, and empty
// if every revocation has proved void.
func (r *Roster) Barred() unlock.Barred {
	if !r.barsRevoked && r.AnyServerRevoked() && len(r.unerased) == 0 { // the word to bar them may be void too
		return unlock.Barred{}
	}
	if !r.barsRevoked {
		return nil
	}
	return append(unlock.Barred{}, r.unerased[max(0, len(r.unerased)-mostBarred):]...)
}

// GroupsDealt is the time in the latest such Change, or zero.
func (r *Roster) GroupsDealt() int64 { return r.groupsDealt }
