package phone

import (
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/pack"
)

// scrub is done at each sync. It checks one run and one share, so that damage is found while other copies still exist.
// Now and then it writes one copy of the identity afresh, which moves the two apart on disk.
func (p *Phone) scrub() {
	p.faults.scrubs++
	turn := p.faults.scrubs + int(p.outbox.next.Boot>>16&0xffff) // each boot starts elsewhere
	if items := p.runStore.Items(); len(items) > 0 {
		p.checkRun(items[turn%len(items)])
	}
	if p.roster.Closed() {
		p.checkUnarchived()
	}
	if shares := p.shares.Items(); len(shares) > 0 {
		p.checkShare(shares[turn%len(shares)])
	}
	if p.mirror == nil && p.faults.scrubs%16 == 1 {
		p.store.Put(identityKeys[p.faults.scrubs/16%len(identityKeys)], pack.Record(p.id))
	}
}

// checkUnarchived checks every run that keeps the phone from erasing itself. No server would take a bad one.
func (p *Phone) checkUnarchived() {
	for _, it := range p.runStore.Items() {
		if it.Parts.Has(run.Whole) && len(it.Carries().Minus(p.roster.Archived())) > 0 {
			p.checkRun(it)
		}
	}
}

// checkRun holds a run to its seal, since a record's checksum misses what went wrong before it was written. One that
// fails is set aside and reported. If the roster has lost the signer's key, nothing can be told.
func (p *Phone) checkRun(it runstore.Item) {
	r, err := p.read(it)
	if _, known := p.roster.ServerOf(r.Seal.Signer()); err != nil || !known {
		return
	}
	if err = r.Checkable().Verify(roster.EverSealed{Roster: p.roster}); err != nil {
		p.setAside(it, err)
	}
}
