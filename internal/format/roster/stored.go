package roster

import (
	"encoding/binary"

	"lifeboat/internal/model/event"
)

// Length is how many records are held. It only grows.
func (r *Roster) Length() int { return r.length }

// LacksStored reports whether a key of another store names records that this roster does not have.
func (r *Roster) LacksStored(key string) bool {
	var piece struct {
		Term      event.Term
		Skip, End uint32
	}
	if !IsKey(key) {
		return false
	}
	if _, err := binary.Decode([]byte(key[len(keyPrefix):]), binary.BigEndian, &piece); err != nil {
		return false
	}
	held := r.logs[piece.Term]
	return held == nil || len(held.records) < int(piece.End)
}
