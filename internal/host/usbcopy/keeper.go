package usbcopy

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

const (
	lookEvery = 250 * time.Millisecond
	// restAfterFailure spares a full or dying stick from being read through again and again.
	restAfterFailure = 10 * time.Second
	// staleAfter is how long a copy stays current without a complete sync. A mirror makes one every few seconds.
	staleAfter = 15 * time.Second
)

// A State says how a copy is doing.
type State string

// The states of a copy.
const (
	Absent  State = "absent"  // the folder is not there
	Failing State = "failing" // it is there, and cannot be written
	Behind  State = "behind"  // it is catching up, or waiting for the server
	Current State = "current"
)

// Status is a copy's state. While the folder is away, the figures are the last that were known.
type Status struct {
	Dir     string    `json:"dir"`
	State   State     `json:"state"`
	Entries int       `json:"entries"`
	Bytes   int64     `json:"bytes"`
	AsOf    time.Time `json:"as_of,omitzero"` // it had all that the server had then
	Error   string    `json:"error,omitempty"`
	Damage  []string  `json:"damage,omitempty"` // found since it was plugged in, and fetched again
	// Unread says of each of the stick's folders that may have records which the server lacks, why it does.
	Unread []string `json:"unread,omitempty"`
	// SameDisk is set if the copy would die with the server's disk, as in the mount point of a stick that is out.
	SameDisk bool `json:"same_disk,omitempty"`
}

// Config is what a keeper needs.
type Config struct {
	Dir       string
	ServerDir string
	Identity  *kit.Identity
	// Attach hands the server its end of a link.
	Attach func(ctx context.Context, link transport.Link) error
	// Do and Peek call a function with the server to itself, as the host's do.
	Do, Peek func(ctx context.Context, f func(*server.Server)) error
	// ServerRevoked reports whether any server of the site is known to be revoked. Once true, it stays true.
	ServerRevoked func() bool
	// Card, if set, goes on the stick with the program, once the copy is current.
	Card  []byte
	Clock clock.Source
	Log   *slog.Logger
}

// A Keeper keeps the copy in one folder current. The server never waits for it.
type Keeper struct {
	cfg Config

	mu     sync.Mutex
	status Status
	synced time.Time // when AsOf last moved, by this machine's monotonic clock
	opened time.Time // when the present stick was
	unread []string
	looked time.Time // when the last look at the stick's other folders began; zero while one is being read
}

// NewKeeper returns a keeper that does nothing until Run.
func NewKeeper(cfg Config) *Keeper {
	return &Keeper{cfg: cfg, status: Status{Dir: cfg.Dir, State: Behind}}
}

// Status never touches the stick, so a hung one shows as behind.
func (k *Keeper) Status() Status {
	k.mu.Lock()
	defer k.mu.Unlock()
	status := k.status
	status.Unread = k.unread
	if status.State == Current && (time.Since(k.synced) > staleAfter || k.looked.Before(k.opened)) {
		status.State = Behind
	}
	return status
}

func (k *Keeper) noteUnread(unread []string, looked time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.unread = unread
	k.looked = looked
}

// Run copies whenever the folder is there, and gives the server what it lacks of the stick, until ctx ends.
// The kit's root secret, if given, opens other servers' private copies.
func (k *Keeper) Run(ctx context.Context, root trust.Secret) {
	var reading sync.WaitGroup
	defer reading.Wait()
	others := &reader{Keeper: k, root: root}
	reading.Go(func() { others.run(ctx) })
	for {
		err := k.copy(ctx)
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, errServerRevoked) {
			k.cfg.Log.Warn(err.Error())
			continue
		}
		state := Failing
		rest := restAfterFailure
		if errors.Is(err, ErrAbsent) {
			state = Absent
			rest = lookEvery
		}
		k.update(func(s *Status) {
			s.Error = err.Error()
			s.State = state
		})
		wake.After(ctx, rest)
	}
}

// copy mirrors the server until ctx ends, or the folder goes or fails.
func (k *Keeper) copy(ctx context.Context) error {
	site, exposed, err := k.target()
	if err != nil {
		return err
	}
	v, err := open(k.cfg.Dir, site, diskstore.Options{})
	if err != nil {
		return err
	}
	defer v.Close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	paced := &pacedStore{Store: v, fail: fail, exposed: exposed}
	engine, err := phone.OpenMirror(paced, k.cfg.Identity.Server, rand.Reader)
	if err != nil {
		return err
	}
	found := Status{ // it may be another stick than the last
		Dir: k.cfg.Dir, State: Behind, Entries: engine.RunStore().Holdings().Whole.Len(), Bytes: engine.Status().Bytes,
		SameDisk: sameDisk(k.cfg.Dir, k.cfg.ServerDir),
	}
	if found.SameDisk {
		engine.NoteServersDisk()
	}
	k.update(func(s *Status) {
		*s = found
		k.opened = time.Now()
	})
	mirror := phonehost.Start(engine, phonehost.Config{
		Store: paced, Clock: k.cfg.Clock, Dial: k.dialer(ctx),
		Addresses: []string{ownServer}, Skip: func(url string) bool { return url != ownServer },
	})
	defer mirror.Close()
	forReview := &heldCopier{Keeper: k, volume: v, paced: paced}
	packed := k.cfg.Card == nil
	for wake.After(ctx, lookEvery) && v.present() {
		if err := v.disk.ReadFault(); err != nil {
			return err
		}
		idle := k.review(ctx, mirror, forReview.catchUp(ctx) == nil && k.hasShares(ctx))
		paced.relaxed.Store(idle)
		if idle && !packed && k.Status().State == Current { // records come first, for the stick's time and its room
			packed = true
			if err := pack(site.path(k.cfg.Dir), k.cfg.Card); err != nil {
				k.cfg.Log.Warn("cannot put the program and the card on the stick", "error", err)
			}
		}
	}
	if !v.present() {
		return fmt.Errorf("%s: %w", k.cfg.Dir, ErrAbsent)
	}
	return cmp.Or(context.Cause(ctx), ErrAbsent) // with no cause, it was away only for a moment
}

// target is the copy to write now, and a test of whether its key has since been found in the wrong hands.
func (k *Keeper) target() (site Site, exposed func() bool, err error) {
	if k.cfg.Identity.Server.Cert.Lineage == "" && !k.cfg.ServerRevoked() && !hasPrivate(k.cfg.Dir, k.cfg.Identity) {
		return SiteOf(k.cfg.Identity), k.cfg.ServerRevoked, nil
	}
	site, err = privateOf(k.cfg.Identity)
	return site, func() bool { return false }, err
}

func (k *Keeper) hasShares(ctx context.Context) bool {
	var lacks bool
	return k.cfg.Peek(ctx, func(s *server.Server) { lacks = s.CopyLacksShares() }) == nil && !lacks
}

// review publishes what the mirror holds, once that is durable, and reports whether the mirror is idle. It is told
// whether the copy has the held events that have no wrapper, and the shares that wait for more phones.
func (k *Keeper) review(ctx context.Context, mirror *phonehost.Host, hasHeld bool) (idle bool) {
	var seen phone.Status
	var entries int
	mirror.Do(func(p *phone.Phone, _ clock.Now) {
		seen = p.Status()
		entries = p.RunStore().Holdings().Whole.Len()
	})
	if mirror.Flush(ctx) != nil {
		return false
	}
	k.update(func(s *Status) {
		s.State = Behind
		s.Entries = entries
		s.Bytes = seen.Bytes
		s.Damage = seen.Damage
		if asOf := time.UnixMilli(seen.AsOf).UTC(); hasHeld && seen.Online && seen.AsOf != 0 && !asOf.Equal(s.AsOf) {
			s.AsOf = asOf
			k.synced = time.Now()
		}
		if hasHeld && seen.Online && seen.AsOf != 0 {
			s.State = Current
		}
	})
	return !seen.Busy && !seen.Syncing && !seen.Rebuilding
}

// update changes the status, and logs a change of state.
func (k *Keeper) update(change func(*Status)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	before := k.status.State
	change(&k.status)
	switch {
	case k.status.State == before:
	case k.status.Error != "":
		k.cfg.Log.Warn("the copy is "+string(k.status.State), "reason", k.status.Error)
	default:
		k.cfg.Log.Info("the copy is "+string(k.status.State), "dir", k.cfg.Dir, "entries", k.status.Entries, "same_disk", k.status.SameDisk)
	}
}
