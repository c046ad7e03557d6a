package phone

import (
	"errors"
	"time"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/storage/store"
)

const (
	rereadEvery = time.Second
	maxDamage   = 100 // lines kept for the status
)

// faults is what the phone knows of its disk's failures.
type faults struct {
	lines       []string      // the newest, for the status
	rereadAt    time.Duration // when the unreadable runs were last tried
	recovered   bool          // it may now give what it failed to, and the server has not been told
	shareUnread bool          // a share could not be read when it was asked for
	scrubs      int           // how many there have been in this boot, which picks what the next one checks
	// lostSinceReport is set if a mirror has lost a run since it asked for a sync, which will therefore not make it complete.
	lostSinceReport bool
}

// read gets a run. One that fails is set aside and no longer reported, so that the server makes another copy.
func (p *Phone) read(it runstore.Item) (run.Run, error) {
	r, err := p.runStore.Read(it)
	if err != nil {
		p.setAside(it, err)
	}
	return r, err
}

func (p *Phone) setAside(it runstore.Item, fault error) {
	if p.runStore.SetAside(it, fault) {
		p.noteLostRun(it)
		p.noteDamage(it.Fault(fault))
		p.salvage(fault)
		p.faults.recovered = true // so the server sends it again, and asks for any sound run that it was sent in place of
		p.reportSoon()
		if p.mirror != nil {
			p.faults.lostSinceReport = true
			p.state.AsOf = 0
			p.schedule.after = 0
		}
	}
}

// setAsideVanished gives up the runs that a mirror's store has found damaged by itself, and dropped.
func (p *Phone) setAsideVanished() {
	if p.mirror == nil || len(p.store.Damage()) == 0 {
		return
	}
	for _, it := range p.runStore.Vanished() {
		p.setAside(it, store.ErrDamaged)
	}
}

// salvage keeps what is intact of a run that has proved damaged.
func (p *Phone) salvage(fault error) {
	if !errors.Is(fault, store.ErrUnreadable) {
		p.runStore.Salvage(p.roster)
	}
}

// noteDamage keeps a line for the status, and has the host log it.
func (p *Phone) noteDamage(line string) {
	p.faults.lines = append(p.faults.lines[max(0, len(p.faults.lines)+1-maxDamage):], line)
	p.out.Warnings = append(p.out.Warnings, line)
}

// reread tries the unreadable runs again now and then, and offers the server those that have come back.
func (p *Phone) reread(now clock.Now) {
	if now.Mono-p.faults.rereadAt < rereadEvery {
		return
	}
	p.faults.rereadAt = now.Mono
	p.setAsideVanished()
	readable := p.runStore.Readable(p.runStore.Suspended())
	for _, it := range readable {
		p.runStore.Reinstate(it)
	}
	settled := p.shares.Settle(p.isSound)
	if l := p.link; l != nil && (len(readable) > 0 || p.faults.shareUnread || settled) {
		l.reportDue = true
		p.faults.recovered = true
	}
	p.faults.shareUnread = false
	p.rereadWrites()
}
