package usbcopy

import (
	"context"
	"errors"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store"
)

// syncEvery bounds how many bytes wait in memory during a restore.
const syncEvery = 16 << 20

// Restored is what a copy gave to a store.
type Restored struct {
	Entries int
	Damage  []string // what it could not give; the phones are asked for that
}

// Restore fills a server's store from the copies in dir that it, or the kit's root secret if given, can open. It does so
// before the server is opened on it. It checks the roster
// and every seal as if they had come from a phone. A stick that hangs holds it up only until ctx ends.
func Restore(ctx context.Context, dir string, id *kit.Identity, root trust.Secret, into store.Store) (done Restored, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pieces := make(chan piece, 16)
	go func() {
		defer close(pieces)
		for _, site := range Copies(dir, id, root) {
			unpack(ctx, dir, site, pieces)
		}
	}()
	r := restorer{store: into, roster: roster.Load(into, id.Server.Site), runStore: runstore.Open(into)}
	r.roster.TrustKit(id.Server.Cert.Lineage)
	for open := true; open && err == nil; {
		var p piece
		select {
		case p, open = <-pieces:
			err = r.take(p)
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return Restored{Entries: r.runStore.Holdings().Whole.Len(), Damage: r.damage}, errors.Join(err, r.unopened, into.Sync())
}

// A piece is the next thing read from a copy.
type piece struct {
	roster []roster.Piece
	run    *run.Run
	damage []string
	err    error
}

// unpack is the only side of a restore that touches the stick.
func unpack(ctx context.Context, dir string, site Site, pieces chan<- piece) {
	send := func(p piece) bool {
		select {
		case pieces <- p:
		case <-ctx.Done():
		}
		return ctx.Err() == nil
	}
	v, err := Read(dir, site)
	if err != nil {
		send(piece{err: err})
		return
	}
	defer v.Close()
	send(piece{roster: roster.Load(v, site.Key).Beyond(nil), damage: v.Damage()})
	held := runstore.Open(v)
	for _, it := range held.Items() {
		r, err := held.Read(it)
		p := piece{run: &r}
		if err != nil {
			p = piece{damage: []string{it.Fault(err)}}
		}
		if !send(p) {
			return
		}
	}
}

type restorer struct {
	store    store.Store
	roster   *roster.Roster
	runStore *runstore.Store
	synced   int64
	damage   []string
	unopened error // why some copy could not be opened; the others are still read
}

func (r *restorer) take(p piece) error {
	r.damage = append(r.damage, p.damage...)
	r.unopened = errors.Join(r.unopened, p.err)
	refused := r.roster.Merge(p.roster)
	if p.run != nil {
		refused = p.run.Verify(roster.EverSealed{Roster: r.roster})
		if refused == nil {
			refused = r.keep(*p.run)
		}
	}
	if refused != nil {
		r.damage = append(r.damage, refused.Error())
	}
	if r.runStore.Bytes() < r.synced+syncEvery {
		return nil
	}
	r.synced = r.runStore.Bytes()
	return r.store.Sync()
}

// keep lets a run that a revocation excludes take the place of no other. The server lists its events for review.
func (r *restorer) keep(sealed run.Run) error {
	if r.roster.Excludes(sealed.Seal.Signer(), sealed.Seal.Span(), sealed.Seal.ID()) {
		r.runStore.AddWithheld(sealed)
		return nil
	}
	_, _, err := r.runStore.Add(sealed)
	return err
}
