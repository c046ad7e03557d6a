package usbcopy

import (
	"context"
	"errors"
	"slices"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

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

// handOverHeld gives the server those of a copy's held events that it lacks.
func (k *Keeper) handOverHeld(ctx context.Context, st store.Store) error {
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
	return err
}

// A heldCopier keeps the events that wait for review in one open copy.
type heldCopier struct {
	*Keeper
	volume *Volume
	paced  *pacedStore
	handed bool // the server has had the copy's own
	count  int  // the server's, when the copy last had them all
}

// catchUp returns nil once the copy and the server have each other's.
func (c *heldCopier) catchUp(ctx context.Context) error {
	if !c.handed {
		if err := c.handOverHeld(ctx, c.volume); err != nil {
			return err
		}
		c.handed = true
	}
	var ids []event.ID
	var count int
	err := c.cfg.Peek(ctx, func(s *server.Server) {
		if count = s.HeldForReview().Count(); count != c.count {
			ids = s.HeldForReview().IDs()
		}
	})
	for i := 0; i < len(ids) && err == nil; i++ {
		err = c.copyOne(ctx, ids[i])
	}
	if err == nil {
		c.count = count
	}
	return err
}

func (c *heldCopier) copyOne(ctx context.Context, id event.ID) error {
	if _, err := c.volume.Get(held.Key(id)); err == nil {
		return nil
	}
	var e event.Event
	var errRead error
	if err := c.cfg.Do(ctx, func(s *server.Server) { e, errRead = s.HeldForReview().Read(id) }); err != nil {
		return err
	} else if errors.Is(errRead, store.ErrDamaged) {
		return nil // the server has lost it too
	} else if errRead != nil {
		return errRead
	}
	held.Put(c.paced, &e)
	err := c.volume.Sync()
	if err != nil {
		c.paced.fail(err)
	}
	return errors.Join(err, context.Cause(ctx))
}
