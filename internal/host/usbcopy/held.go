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

// Most events that await review reach a copy in wrappers, among its runs. It has the others beside its runs, as it had them all up
// to 0.8.0. This file puts those there, and hands them to a server that lacks them.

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

// A heldCopier keeps the events that have no wrapper in one open copy.
type heldCopier struct {
	*Keeper
	volume *Volume
	paced  *pacedStore
	handed bool // the server has had the copy's own
	count  int  // the server's, when the copy last had them all
	faults int  // how much damage the copy had reported by then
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
	faults := len(c.volume.Damage())
	err := c.cfg.Peek(ctx, func(s *server.Server) {
		if count = s.HeldForReview().Count(); count != c.count || faults != c.faults {
			ids = s.HeldForReview().Unwrapped()
		}
	})
	if err == nil && len(ids) > 0 {
		err = c.copyVoids(ctx)
	}
	for i := 0; i < len(ids) && err == nil; i++ {
		err = c.copyOne(ctx, ids[i])
	}
	if err == nil {
		c.count, c.faults = count, faults
	}
	return err
}

func (c *heldCopier) copyVoids(ctx context.Context) error {
	var void map[event.Position]event.ID
	var errRead error
	if err := c.cfg.Do(ctx, func(s *server.Server) { void, errRead = s.HeldForReview().Voids() }); err != nil {
		return err
	}
	for at, id := range void {
		if !held.HasVoid(c.volume, at, id) {
			held.PutVoid(c.paced, at, id)
		}
	}
	return errors.Join(errRead, c.sync(ctx))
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
	return c.sync(ctx)
}

// sync also fails if the paced store has refused a put.
func (c *heldCopier) sync(ctx context.Context) error {
	if err := c.volume.Sync(); err != nil {
		c.paced.fail(err)
	}
	return context.Cause(ctx)
}
