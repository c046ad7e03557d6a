package phone

import (
	"errors"
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/pack"
)

// roleKey has the last role that all of the phone's runs suited.
const roleKey = "prole"

// ErrMayNotWrite is returned for a write on a reader's or a holder's phone.
var ErrMayNotWrite = errors.New("this phone's role does not allow it to record care; use a carer's phone, or have an operator change its role")

// ErrEncrypted is returned for a run that the phone was given while it was a holder.
var ErrEncrypted = errors.New("these records are encrypted for the site's servers")

// role is how far the phone has followed a change in what it may do.
type role struct {
	current roster.Role
	loaded  bool
	// unsuited is the runs that it has from its earlier role, and must keep for now as its duty: readable ones on a phone
	// that may no longer read, or encrypted ones on a phone that now may.
	unsuited []runstore.Item
}

// followRole drops the bodies that do not suit the phone's role, as soon as they are not its duty. Later syncs bring
// them again in the right form.
func (p *Phone) followRole() {
	r := &p.role
	if !r.loaded {
		_ = pack.Load(p.store, roleKey, &r.current) // none is stored for a phone that has always been a carer's
		r.loaded = true
	}
	now := p.self().Role
	changed := now.Reads() != r.current.Reads()
	r.current = now
	if changed {
		r.unsuited = slices.DeleteFunc(slices.Clone(p.runStore.Items()), func(it runstore.Item) bool {
			held, err := p.read(it)
			return err != nil || held.Encrypted() != now.Reads()
		})
	} else if len(r.unsuited) == 0 {
		return
	}
	r.unsuited = slices.DeleteFunc(r.unsuited, p.dropBodiesUnlessDuty)
	if len(r.unsuited) == 0 {
		p.store.Put(roleKey, pack.Record(now))
	}
}

// dropBodiesUnlessDuty reports whether the item's bodies are gone.
func (p *Phone) dropBodiesUnlessDuty(it runstore.Item) bool {
	if p.onDuty(it) {
		return false
	}
	if slices.Contains(p.runStore.InPage(it.Span.Page()), it) {
		p.shrink(it, run.Index)
		p.purging.purgedAt = 0
		p.reportSoon()
	}
	return true
}
