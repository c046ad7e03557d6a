package serverhost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/host/usbcopy"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store"
)

const (
	// firstLook is the longest that a starting server waits to hear whether another is stamping.
	firstLook = time.Second
	// fresh is how long a peer's answer counts as its present state.
	fresh = 1500 * time.Millisecond
	// reviewEvery is how often a server checks that its role is still the right one.
	reviewEvery = 100 * time.Millisecond
	// rereadEvery is how often a server tries again to start on a disk that it could not read.
	rereadEvery = time.Second
)

// watchAll asks at every address on a roster from now on. A standby may be leading before any roster here says so.
func (h *Host) watchAll(known *roster.Roster) {
	h.peers.Watch(known.Addresses()...)
	h.peers.Watch(known.StandbyAddresses()...)
}

// takeRoles leads and follows by turns, until ctx ends.
func (h *Host) takeRoles(ctx context.Context, startCopy func()) error {
	known := roster.Load(h.store, h.Identity().Site)
	h.peers.Watch(h.cfg.Peers...)
	h.watchAll(known)
	look, cancel := context.WithTimeout(ctx, firstLook)
	defer cancel()
	if !h.waiting.Load() {
		h.peers.AwaitFirstRound(look)
	}
	var stranded bool // phones have been coming here, and cannot reach the leader
	for ctx.Err() == nil {
		var err error
		h.heed(known)
		switch leader, outranked := h.outrankedBy(peer.Standing{}); {
		case h.cfg.Mirror:
			err = h.copyOnly(ctx, known)
		case h.standsBy():
			if called, forStranded := h.standBy(ctx); called {
				h.tookOver = time.Now()
				startCopy()
				err = h.lead(ctx, forStranded)
			}
		case outranked && !stranded:
			stranded, err = h.follow(ctx, leader.Address)
			h.tookOver = time.Now()
		default:
			err = h.lead(ctx, stranded)
			stranded = false
		}
		if errors.Is(err, store.ErrUnreadable) {
			h.cfg.Log.Error("cannot read the disk; trying again", "error", err)
			wake.After(ctx, rereadEvery)
		} else if err != nil {
			return err
		}
		known = roster.Load(h.store, h.Identity().Site)
	}
	return nil
}

// outrankedBy finds the server that ranks highest above a standing. Only that server's own recent word counts.
func (h *Host) outrankedBy(own peer.Standing) (best peer.Sighting, ok bool) {
	if h.SiteLoss().Unfinished() {
		return best, false
	}
	for _, s := range h.peers.Since(time.Now().Add(-fresh)) {
		if s.Leading && s.Kit != h.Identity().Cert.Lineage { // it is of a later kit, and so would never follow this one
			return s, true
		}
		if s.Outranks(own) {
			best = s
			own = s.Standing
			ok = true
		}
	}
	return best, ok
}

func (h *Host) setRole(r role) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.role = r
	close(h.changed)
	h.changed = make(chan struct{})
}

func (h *Host) currentRole() (current role, changed <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.role, h.changed
}

func (h *Host) awaitRole(ctx context.Context, wanted func(role) bool) (role, error) {
	if err := h.AwaitKey(ctx); err != nil {
		return role{}, err
	}
	for {
		current, changed := h.currentRole()
		if wanted(current) {
			return current, nil
		}
		if err := h.store.failure(); err != nil && current == (role{}) && !errors.Is(err, errReserveSpent) {
			return role{}, err // it will take no role until the disk works
		}
		select {
		case <-changed:
		case <-time.After(reviewEvery):
		case <-ctx.Done():
			return role{}, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
	}
}

// awaitCore waits out a start or a change of role.
func (h *Host) awaitCore(ctx context.Context) (*core, error) {
	current, err := h.awaitRole(ctx, func(r role) bool { return r != role{} })
	if current.mirror != nil {
		return nil, spareRefusal(current.following)
	}
	if current.standby != nil {
		return nil, errStandbyRefusal
	}
	return current.core, err
}

var errStandbyRefusal = fmt.Errorf("%w; it has no records until it takes over", ErrStandby)

func spareRefusal(following string) error {
	if following == "" || following == anyCaller {
		return fmt.Errorf("%w; ask the site's own server", ErrSpare)
	}
	return fmt.Errorf("%w; ask the one that it follows, at %s", ErrSpare, following)
}

// Refusal is why a server in this role can change nothing, if it cannot.
func (r Role) Refusal() error {
	switch {
	case r.Spare:
		return spareRefusal(r.Following)
	case r.Standby != nil:
		return errStandbyRefusal
	}
	return nil
}

// A Role says what part a server is playing.
type Role struct {
	// URL is the address that phones are given.
	URL string `json:"url,omitempty"`
	// CallsPhones is Config.CallPhones.
	CallsPhones bool `json:"calls_phones,omitempty"`
	Spare       bool `json:"spare"`
	// Mirror is true of a spare that only copies.
	Mirror bool `json:"mirror,omitempty"`
	// Revoked is true if another server of the site has said that this one is. Phones then refuse it.
	Revoked bool `json:"revoked,omitempty"`
	// Standby is set while the server is one.
	Standby *Standby `json:"standby,omitempty"`
	// Locked is true while the server waits for the key to its disk.
	Locked bool `json:"locked,omitempty"`
	// KeyOnDisk is true while that key lies on the disk, because too few phones could give it back.
	KeyOnDisk bool `json:"key_on_disk,omitempty"`
	// OldKitOpensDisk is true for a while after a change of kit, until every phone has the new secret and the disk its new key.
	OldKitOpensDisk bool `json:"old_kit_opens_disk,omitempty"`
	// BarredPhones counts the revoked phones that the disk is locked against.
	BarredPhones int `json:"barred_phones,omitempty"`
	// SiteLost is how far the server has come in taking the place of a lost site, if it has begun to.
	SiteLost folder.LossStage `json:"site_lost,omitempty"`
	// Stopped is true if no server is running, and its folder was read instead.
	Stopped bool `json:"stopped,omitempty"`
	// Following is the address of the server that a spare copies.
	Following string `json:"following,omitempty"`
	// Site is a mirror's last contact with its site.
	Site *SiteContact `json:"site,omitempty"`
	// Calls are a leader's, to the mirrors that it has been given addresses for.
	Calls []MirrorCall `json:"mirror_calls,omitempty"`
	// Copy is the state of a spare's copy.
	Copy *Copy `json:"copy,omitempty"`
	// Spares are the addresses of the servers that stand by for this one, and can write to their disks.
	Spares []string `json:"spares,omitempty"`
	// SpareKeys are those servers' keys.
	SpareKeys []trust.Key `json:"-"`
	// StandbysOn are the addresses of the standbys that are switched on.
	StandbysOn []string `json:"standbys_on,omitempty"`
	DiskError  string   `json:"disk_error,omitempty"`
	// USB is the state of the encrypted copy, if one is kept.
	USB *usbcopy.Status `json:"usb,omitempty"`
	// Protection is a leader's.
	Protection
}

// A Copy is what a spare holds.
type Copy struct {
	Connected bool  `json:"connected"`
	Entries   int   `json:"entries"`
	Bytes     int64 `json:"bytes"`
	// Bodies is the positions of the runs that it has with bodies, whole or sliced.
	Bodies event.Spans `json:"-"`
}

// Role says what part the server is playing now.
func (h *Host) Role() Role {
	r := h.part()
	r.Site, r.Calls = h.siteContact(), h.callsOut.status()
	if warning := r.Site.Warning(); warning != "" {
		r.Warnings = append([]string{warning}, r.Warnings...)
	}
	r.URL, r.CallsPhones = h.URL(), h.network.calling.Load()
	r.Moved = cmp.Or(r.Moved, h.standbysMove(r.Standby))
	if warning := h.network.warning(); warning != "" {
		r.Warnings = append([]string{warning}, r.Warnings...)
	}
	return r
}

func (h *Host) part() Role {
	if h.Locked() {
		return h.lockedRole()
	}
	current, _ := h.currentRole()
	r := Role{Mirror: h.cfg.Mirror, Revoked: h.toldRevoked(), USB: h.copyStatus(), KeyOnDisk: h.folder.KeyOnDisk()}
	r.SiteLost = h.SiteLoss().Stage
	r.OldKitOpensDisk = h.earlierKitOpensDisk()
	_, barred := h.folder.LockAndBarred()
	r.BarredPhones = len(barred)
	fault := h.Fault()
	if fault != nil {
		r.DiskError = fault.Error()
	}
	if current.standby != nil {
		r.Standby = h.standbyStatus()
		r.USB = nil
		return r
	}
	if current.mirror != nil {
		r.Spare = true
		if current.following != anyCaller {
			r.Following = current.following
		}
		r.Copy = &Copy{}
		if !errors.Is(fault, ErrStuck) {
			r.Copy = copyOf(current.mirror)
		}
		return r
	}
	if p := h.protection.Load(); p != nil {
		r.Protection = *p
	}
	for _, s := range h.peers.Since(time.Now().Add(-fresh)) {
		if s.Standby {
			r.StandbysOn = append(r.StandbysOn, s.URL)
		} else if isSpare(s) {
			r.Spares = append(r.Spares, s.URL)
			r.SpareKeys = append(r.SpareKeys, s.Key)
		}
	}
	return r
}
