package sim

import "time"

// A process is one life of a server or of a phone's app. Once it has ended, nothing that it scheduled happens.
type process struct {
	world   *World
	disk    *disk
	ended   bool
	drain   func()
	due     bool
	waiting []func(synced bool)
	syncing bool
	paused  int
	frozen  time.Duration                 // when the pause began
	thawed  func(frozenFor time.Duration) // if set, the first thing that it does after one
	held    []func()                      // what has come due while it was paused
}

func (p *process) after(delay time.Duration, do func()) {
	p.world.after(delay, func() { p.whenAwake(do) })
}

func (p *process) whenAwake(do func()) {
	if p.paused > 0 {
		p.held = append(p.held, do)
	} else if !p.ended {
		do()
	}
}

// pause freezes the process, as SIGSTOP does. Its connections stay open, and what they bring waits.
func (p *process) pause(by int) {
	if p.paused == 0 {
		p.frozen = p.world.now
	}
	p.paused += by
	if p.paused == 0 && p.thawed != nil && !p.ended {
		p.thawed(p.world.now - p.frozen)
	}
	held := p.held
	p.held = nil
	for _, do := range held {
		p.whenAwake(do)
	}
}

// fed follows each input. Inputs that come close together share a drain.
func (p *process) fed() {
	if p.due {
		return
	}
	p.due = true
	p.after(p.world.upTo(p.world.work/4), func() {
		p.due = false
		p.drain()
	})
}

// whenSynced is a host's group commit.
func (p *process) whenSynced(do func(synced bool)) {
	p.waiting = append(p.waiting, do)
	if p.syncing {
		return
	}
	p.syncing = true
	began := p.world.now
	p.after(p.world.upTo(p.world.fsync), func() { p.sync(began) })
}

// sync takes as long as a slow disk does, or until the disk recovers.
func (p *process) sync(began time.Duration) {
	if p.world.now-began < p.disk.slowBy {
		p.after(tickEvery, func() { p.sync(began) })
		return
	}
	waiting := p.waiting
	err := p.disk.Sync()
	p.waiting = nil
	p.syncing = false
	for _, do := range waiting {
		do(err == nil)
	}
}
