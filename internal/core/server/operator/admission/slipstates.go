package admission

import (
	"encoding/hex"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/wire"
)

// A SlipState is how far the phone of one slip has come.
type SlipState string

// The states. A slip that is cancelled or replaced, or whose phone is revoked or written off, has none.
const (
	SlipUnused SlipState = "unused"
	// SlipJoining has put its phone on the roster, but this run of the server has not let that in. The join may have been refused.
	SlipJoining SlipState = "joining"
	SlipJoined  SlipState = "joined"
)

// SlipName tells a slip from others for the same phone, and gives nothing away.
func SlipName(token wire.Token) string {
	id := slipID(token)
	return hex.EncodeToString(id[:])
}

// States is the state of each of this server's slips, by SlipName.
func (b *Slips) States(table *clients.Table) (map[string]SlipState, error) {
	err := b.load()
	states := map[string]SlipState{}
	for id, made := range b.made {
		name := hex.EncodeToString(id[:])
		member, enrolled := b.roster.Member(made.UsedBy)
		switch client := table.Line(made.UsedBy); {
		case b.usable(made):
			states[name] = SlipUnused
		case !enrolled || !clients.Expected(member):
		case client == nil || client.Contact == 0:
			states[name] = SlipJoining
		default:
			states[name] = SlipJoined
		}
	}
	return states, err
}
