package sequencer

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"lifeboat/internal/model/event"
)

// ErrKeyReused is returned for an idempotency key that was first used with a different write.
var ErrKeyReused = errors.New("that idempotency key has already been used for a different write")

var errKeysCollide = fmt.Errorf("%w, or has the same short hash as one that has; send this write under another key", ErrKeyReused)

// KeyedEvent is the event of a write that no phone authored. The same key and write give the same id on any server: the
// key makes its boot number, and the write its counter. A field has more of the key's hash.
func KeyedEvent(key string, w event.Write) event.Event {
	e := event.Event{Kind: w.Kind, Entities: w.Entities, Fields: w.Fields(), Body: w.Body}
	keySum := sha256.Sum256([]byte("K" + key))
	writeSum := sha256.Sum256(e.Append([]byte{'W'}))
	e.ID.Boot = binary.BigEndian.Uint64(keySum[:]) >> (64 - event.BootBits)
	e.ID.Counter = max(1, binary.BigEndian.Uint32(writeSum[:])>>1)
	e.Fields = e.Fields.WithCaller(event.Caller{KeyCheck: binary.BigEndian.Uint64(keySum[8:]) >> (64 - event.BootBits)})
	e.Fields = e.Fields.WithCircumstances(w.Circumstances()) // after the id, which must be what earlier releases gave
	e.Detach()
	return e
}

// CheckKey refuses a keyed event whose key is known to have been used for a different write.
func (q *Sequencer) CheckKey(e *event.Event) error {
	id := e.ID
	known := q.history.Ledger
	switch check := known.KeyCheck(id); {
	case known.HasBoot(id) && known.Stamps(id) == nil:
		return ErrKeyReused
	case len(known.OfKey(id)) > 1:
		return q.clash(id)
	case check != 0 && check != e.Caller().KeyCheck:
		return errKeysCollide
	}
	return nil
}

// A KeyClash is different writes under one idempotency key. A server refuses the second if it knows of the first,
// but it may not: the first can be on phones that are away, or on another server. Both then stay in the history,
// since only the caller knows which is right.
type KeyClash struct {
	Events    []event.ID       `json:"events"`
	Positions []event.Position `json:"positions"` // of each event
}

func (c KeyClash) Error() string {
	return fmt.Sprintf("one idempotency key was used for the different events %v, at %v; all are in the history, so correct any that is wrong",
		c.Events, c.Positions)
}

// Unwrap makes a clash one kind of ErrKeyReused.
func (KeyClash) Unwrap() error { return ErrKeyReused }

func (q *Sequencer) clash(id event.ID) KeyClash {
	clash := KeyClash{Events: q.history.Ledger.OfKey(id)}
	for _, id := range clash.Events {
		clash.Positions = append(clash.Positions, q.history.Ledger.Stamps(id)[0])
	}
	return clash
}

// KeyClashes lists the idempotency keys that have more than one event.
func (q *Sequencer) KeyClashes() []KeyClash {
	clashes := []KeyClash{}
	for _, key := range q.history.Ledger.SharedKeys() {
		clashes = append(clashes, q.clash(key))
	}
	return clashes
}
