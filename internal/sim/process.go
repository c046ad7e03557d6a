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
}

func (p *process) after(delay time.Duration, do func()) {
	p.world.after(delay, func() {
		if !p.ended {
			do()
		}
	})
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
	p.after(p.world.upTo(p.world.fsync), func() {
		waiting, err := p.waiting, p.disk.Sync()
		p.waiting, p.syncing = nil, false
		for _, do := range waiting {
			do(err == nil)
		}
	})
}
