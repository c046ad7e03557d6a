package roster

import (
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/unlock"
)

// leftShares is what lets a phone that missed a change of kit count in a rescue.
type leftShares struct {
	rescueAddresses map[event.PhoneID]unlock.Address
	left            []unlock.LeftShares
}

func (r *Roster) noteLeftShares(c Change) {
	if c.LeftShares != nil {
		r.left = append(r.left, *c.LeftShares)
	}
	for _, address := range c.RescueAddresses {
		if r.rescueAddresses == nil {
			r.rescueAddresses = map[event.PhoneID]unlock.Address{}
		}
		r.rescueAddresses[address.Phone] = address
	}
}

// RescueAddress is zero for a phone that has met no server since 0.7.0.
func (r *Roster) RescueAddress(phone event.PhoneID) unlock.Address { return r.rescueAddresses[phone] }

// LeftShares is all that servers have left. It is the roster's own list, to be read and not kept.
func (r *Roster) LeftShares() []unlock.LeftShares { return slices.Clip(r.left) }
