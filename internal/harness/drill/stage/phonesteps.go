package stage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/history"
	"lifeboat/internal/harness/drill/scenario"
)

func (p *Phone) setSide(side int) {
	p.change(func() { p.side = side })
	p.station.SetSide(side)
}

func changeSide(p *Phone, step scenario.Step) error {
	if p.stage.divided {
		p.setSide(step.Side)
	}
	return nil
}

func roam(p *Phone, step scenario.Step) error { return p.moveTo(p.stage.channelNumber(step.Channel)) }

func roamBack(p *Phone, _ scenario.Step) error { return p.moveTo(p.stage.Scenario.ChannelOf(p.N)) }

func (p *Phone) moveTo(channel int) error {
	p.change(func() { p.channel = channel })
	p.station.Roam(p.stage.Channels[channel].Channel, p.stage.Scenario.SlowMbitS(channel, p.N))
	return nil
}

func fade(p *Phone, step scenario.Step) error {
	p.station.Fade(step.MbitS)
	return nil
}

func unfade(p *Phone, _ scenario.Step) error { return fade(p, scenario.Step{}) }

func afflict(p *Phone, step scenario.Step) error { return p.count(step.Do, +1) }

func relieve(p *Phone, step scenario.Step) error { return p.count(step.Do, -1) }

// count keeps a fault in force until every step that began it has ended.
func (p *Phone) count(fault scenario.Action, change int) error {
	p.change(func() { p.faults[fault] += change })
	p.station.SetBlackholed(p.suffers(scenario.PhoneBlackholed, scenario.PhoneFrozen))
	p.station.SetDropReplies(p.suffers(scenario.DropReplies))
	p.refresh()
	return nil
}

// cutPower boots the phone again at once, but dark until the step ends, so that the drill can still see its disk.
func cutPower(p *Phone, step scenario.Step) error {
	err := afflict(p, step)
	if p.state().present {
		err = errors.Join(err, p.CutPower(), p.Boot(nil))
	}
	if step.ForS == 0 {
		err = errors.Join(err, relieve(p, step))
	}
	return err
}

// harm turns a phone off without a word to its server, and tells the judge and the gauges that its disk no longer counts.
func (p *Phone) harm() error {
	if !p.state().present {
		return nil
	}
	p.station.SetOffline(true)
	p.noteWreck()
	err := p.CutPower()
	p.change(func() {
		p.present = false
		p.offline = true
	})
	p.refresh()
	p.stage.Site.Book.Destroyed(p.N, p.stage.Clock.T())
	p.excuse()
	return err
}

// excuse stops the running servers' rebuilds from waiting for what the phone held.
func (p *Phone) excuse() {
	p.stage.harmed.Add(1)
	p.change(func() { p.harmed = true })
	for _, server := range p.stage.Live() {
		if server.Gauge != nil {
			server.Gauge.Excuse(p.N)
		}
	}
}

func lose(p *Phone, _ scenario.Step) error { return errors.Join(p.harm(), os.RemoveAll(p.Dir())) }

func backUp(p *Phone, step scenario.Step) error {
	image := p.stage.Site.PhoneImage(step.Image, p.N)
	if !p.state().present {
		p.stage.Note("%s is gone, so it has no backup %q", scenario.PhoneName(p.N), step.Image)
		return nil
	}
	return p.CopyTo(image)
}

// restore puts an image on the phone: its own or another's, or, with no image named, another's disk as it is now.
func restore(p *Phone, step scenario.Step) error {
	s := p.stage
	original := p
	if step.CopyOf != nil {
		original = s.Phones[*step.CopyOf]
	}
	image := s.Site.PhoneImage(step.Image, original.N)
	if step.Image == "" {
		step.Image = fmt.Sprint("live for ", p.N)
		image = s.Site.PhoneImage(step.Image, original.N)
		if original != p {
			if err := backUp(original, step); err != nil {
				return err
			}
		}
	}
	if _, err := os.Stat(image); err != nil {
		s.Note("there is no image %q of %s, so %s is left as it is", step.Image, scenario.PhoneName(original.N), scenario.PhoneName(p.N))
		return nil //nolint:nilerr // the timeline lost the phone before its backup
	}
	p.disk.Lock()
	defer p.disk.Unlock()
	if !p.state().present {
		s.Site.Book.Judge.Restored(p.N)
	}
	identity := original.state().identity
	p.change(func() { p.identity = identity })
	defer p.endJoining()
	return errors.Join(p.harm(), history.ReplaceDir(p.Dir(), image), p.boot(nil))
}

func corrupt(p *Phone, step scenario.Step) error {
	if !p.state().present {
		return nil
	}
	random := rand.New(rand.NewPCG(p.stage.Scenario.Seed, uint64(p.N)))
	if err := errors.Join(p.harm(), p.Corrupt(step.Mode, step.Amount, random)); err != nil {
		return err
	}
	if err := p.boot(nil); err != nil {
		p.stage.Note("%s no longer starts, and counts as lost: %v", scenario.PhoneName(p.N), err)
	}
	return nil
}

func setClock(p *Phone, step scenario.Step) error {
	p.SetClock(step.OffsetS)
	return nil
}

func resetClock(p *Phone, _ scenario.Step) error { return setClock(p, scenario.Step{}) }

func squeeze(p *Phone, step scenario.Step) error {
	p.SetBudget(int64(step.MaxMB * handset.MB))
	p.stage.Site.Book.Judge.Squeezed(p.N)
	p.excuse()
	return nil
}

func unsqueeze(p *Phone, _ scenario.Step) error {
	p.SetBudget(int64(p.stage.Scenario.RetentionOf(p.N).MaxMB * handset.MB))
	return nil
}

func writeOff(p *Phone, _ scenario.Step) error { return p.setWrittenOff(true) }

func writeOn(p *Phone, _ scenario.Step) error { return p.setWrittenOff(false) }

func (p *Phone) setWrittenOff(off bool) error {
	name := scenario.PhoneName(p.N)
	p.change(func() { p.writtenOff = true }) // a later server may never hear that it was undone
	p.stage.operate("writing off "+name, nil, func(ctx context.Context, server *Server) error {
		return server.WriteOffPhone(ctx, name, off)
	})
	return nil
}
