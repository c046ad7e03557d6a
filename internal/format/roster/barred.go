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

// Barred is the phones that every server's disk is to be locked against.
func (r *Roster) Barred() unlock.Barred {
	if !r.barsRevoked {
		return nil
	}
	return slices.Clone(r.unerased[max(0, len(r.unerased)-mostBarred):])
}

// GroupsDealt is the time in the latest such Change, or zero.
func (r *Roster) GroupsDealt() int64 { return r.groupsDealt }
