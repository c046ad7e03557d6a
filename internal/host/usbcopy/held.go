package usbcopy

import (
	"context"
	"errors"
	"maps"
	"slices"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// Up to 0.8.0, a copy had the events that awaited review beside its runs. This file hands those to the server, which wraps them.

// heldIn lists a copy's events that were held for review. Their ids are in the clear.
func heldIn(st store.Store) (ids []event.ID) {
	for key := range held.List(st) {
		if id, err := held.ID(key); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// lackedHeld picks those that the server does not have.
func (k *Keeper) lackedHeld(ctx context.Context, ids []event.ID) (lacked []event.ID, err error) {
	for some := range slices.Chunk(ids, itemsAtOnce) {
		if err := k.cfg.Peek(ctx, func(s *server.Server) { lacked = append(lacked, s.HeldForReview().Lacks(some)...) }); err != nil {
			return nil, err
		}
	}
	return lacked, nil
}

// handOverVoids tells the server where a copy's held events had been stamped, by which they replace each other.
func (k *Keeper) handOverVoids(ctx context.Context, st store.Store) error {
	void, err := held.Voids(st)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(slices.Collect(maps.Keys(void)), itemsAtOnce) {
		if err := k.cfg.Do(ctx, func(s *server.Server) {
			for _, at := range some {
				s.HeldForReview().NoteVoid(at, void[at])
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// handOverHeld gives the server those of a copy's held events that it lacks.
func (k *Keeper) handOverHeld(ctx context.Context, st store.Store) error {
	errVoids := k.handOverVoids(ctx, st) // first, since an event can be accepted as soon as it is held
	ids, err := k.lackedHeld(ctx, heldIn(st))
	for _, id := range ids {
		e, errRead := held.Read(st, held.Key(id))
		if errors.Is(errRead, store.ErrUnreadable) {
			err = errRead // the rest is still read, and this is tried again
		} else if errRead != nil {
			k.noteDamage(errRead)
		} else if err := k.cfg.Do(ctx, func(s *server.Server) { s.HeldForReview().HoldAll([]event.Event{e}) }); err != nil {
			return err
		}
	}
	return errors.Join(err, errVoids)
}
