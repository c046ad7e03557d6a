package stage

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/host/wake"
)

// An Undo ends a step that lasts.
type Undo func() error

type action func(*Stage, scenario.Step) (Undo, error)

var actions = map[scenario.Action]action{
	scenario.ServerDies:     once((*Stage).serverDies),
	scenario.ServerStarts:   once((*Stage).serverStarts),
	scenario.ServerBackup:   once((*Stage).serverBackup),
	scenario.ServerDiskFull: (*Stage).serverDiskFull,
	scenario.ChartReads:     (*Stage).chartReads,
	scenario.ForeignPhones:  (*Stage).foreignPhones,

	scenario.ChannelDown:     (*Stage).channelDown,
	scenario.ChannelDegraded: (*Stage).channelDegraded,
	scenario.Partition:       (*Stage).partition,

	scenario.PhoneChangesSide:    onPhones(changeSide, nil),
	scenario.PhoneRoams:          onPhones(roam, roamBack),
	scenario.DropReplies:         onPhones(afflict, relieve),
	scenario.PhoneAsleep:         onPhones(afflict, relieve),
	scenario.PhoneOffline:        onPhones(afflict, relieve),
	scenario.PhoneBlackholed:     onPhones(afflict, relieve),
	scenario.PhoneFrozen:         onPhones(afflict, relieve),
	scenario.PhoneFades:          onPhones(fade, unfade),
	scenario.PhonePowerCut:       onPhones(cutPower, relieve),
	scenario.PhoneLost:           onPhones(lose, nil),
	scenario.PhoneWiped:          onPhones(lose, nil),
	scenario.PhoneJoins:          onPhones(join, nil),
	scenario.PhoneBackup:         onPhones(backUp, nil),
	scenario.PhoneRestored:       onPhones(restore, nil),
	scenario.PhoneCorrupted:      onPhones(corrupt, nil),
	scenario.PhoneClock:          onPhones(setClock, resetClock),
	scenario.PhoneStorageSqueeze: onPhones(squeeze, unsqueeze),
	scenario.OperatorWritesOff:   onPhones(writeOff, writeOn),
}

// Do carries out one step of a timeline. The Undo is nil unless the step can end.
func (s *Stage) Do(step scenario.Step) (Undo, error) { return actions[step.Do](s, step) }

func once(do func(*Stage, scenario.Step) error) action {
	return func(s *Stage, step scenario.Step) (Undo, error) { return nil, do(s, step) }
}

// A phoneAction is a step's effect on one of its phones.
type phoneAction func(*Phone, scenario.Step) error

func onPhones(do, undo phoneAction) action {
	return func(s *Stage, step scenario.Step) (Undo, error) {
		chosen := slices.DeleteFunc(slices.Clone(s.Phones), func(p *Phone) bool { return !step.Phones.Has(p.N) })
		if step.ButNeeded {
			spared, err := s.drawNeeded(step.Draw)
			if err != nil {
				return nil, err
			}
			chosen = slices.DeleteFunc(chosen, func(p *Phone) bool { return slices.Contains(spared, p) })
		}
		if step.Busiest > 0 {
			chosen = s.busiest(chosen, step.Busiest)
		}
		err := each(chosen, func(p *Phone) error { return do(p, step) })
		if undo == nil {
			return nil, err
		}
		return func() error { return each(chosen, func(p *Phone) error { return undo(p, step) }) }, err
	}
}

// busiest watches some phones for a moment, and returns those that sent most. That is how a scenario hits a phone
// in the middle of a transfer, whichever phones the server has chosen to ask.
func (s *Stage) busiest(phones []*Phone, count int) []*Phone {
	const moment = 200 * time.Millisecond
	sent := map[*Phone]int64{}
	for _, p := range phones {
		sent[p] = -p.station.Counters().Up
	}
	wake.After(s.ctx, moment)
	for _, p := range phones {
		sent[p] += p.station.Counters().Up
	}
	slices.SortStableFunc(phones, func(a, b *Phone) int { return cmp.Compare(sent[b], sent[a]) })
	phones = phones[:min(count, len(phones))]
	for _, p := range phones {
		s.Say("%s is among the busiest: it sent %d bytes in %s", scenario.PhoneName(p.N), sent[p], moment)
	}
	return phones
}

func (s *Stage) channelNumber(name string) int {
	return slices.IndexFunc(s.Scenario.Channels, func(c scenario.Channel) bool { return c.Name == name })
}

func (s *Stage) channelDown(step scenario.Step) (Undo, error) {
	c := s.Channels[s.channelNumber(step.Channel)]
	c.SetDown(c.down.Add(1) > 0)
	return func() error {
		c.SetDown(c.down.Add(-1) > 0)
		return nil
	}, nil
}

func (s *Stage) channelDegraded(step scenario.Step) (Undo, error) {
	c := s.Channels[s.channelNumber(step.Channel)]
	c.Degrade(step.MbitS, step.Loss)
	c.degraded++
	return func() error {
		c.degraded--
		if c.degraded == 0 {
			c.Restore()
		}
		return nil
	}, nil
}

// partition replaces any earlier one. What no side names is on the first.
func (s *Stage) partition(step scenario.Step) (Undo, error) {
	s.partitions++
	this := s.partitions
	s.divide(step.Sides)
	return func() error {
		if s.partitions == this {
			s.divide(nil)
		}
		return nil
	}, nil
}

func (s *Stage) divide(sides []scenario.Side) {
	clear(s.sides)
	for i, side := range slices.Backward(sides) {
		for _, name := range side.Servers {
			s.sides[name] = i
		}
	}
	for _, server := range s.Live() {
		s.place(server)
	}
	for _, p := range s.Phones {
		p.setSide(max(0, slices.IndexFunc(sides, func(side scenario.Side) bool { return side.Phones.Has(p.N) })))
	}
	s.divided = sides != nil
}
