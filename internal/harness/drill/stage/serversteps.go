package stage

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/gauge"
	"lifeboat/internal/harness/drill/history"
	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/harness/drill/rig"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/model/event"
)

func (s *Stage) serverDies(step scenario.Step) error {
	server := s.Named(step.Server)
	server.word = s.askPromise(server)
	s.kill(server)
	s.outageFrom = server.endS
	s.readCounted(&server.word)
	s.lastToDie = &server.word
	if step.Disk == "destroyed" {
		s.noteServerWreck(server)
		return os.RemoveAll(server.Dir)
	}
	return nil
}

func (s *Stage) serverStarts(step scenario.Step) error {
	server := &Server{Name: step.Server, address: s.addressFor(step), skew: step.ClockOffsetS, copies: step.Disk == "usb"}
	dir := s.Site.ServerDir(step.Server)
	// No scenario time passes while a disk is copied and the phones' disks are read.
	if err := s.StopAt(s.Clock.T()); err != nil {
		return err
	}
	release := func() {}
	if len(s.Live()) == 0 { // that takes all of this machine for seconds, in which phones must not give up on their hubs
		release = s.Clock.HoldTimers()
	}
	var err error
	switch image, restored := strings.CutPrefix(step.Disk, "image:"); {
	case restored:
		err = history.ReplaceDir(dir, s.Site.ServerImage(image))
	case step.Disk == "own":
		server.stamped = s.Named(step.Server).Stamped()
	default:
		err = history.ReplaceDir(dir, "")
	}
	server.side.Store(int32(s.sides[step.Server]))
	server.outageFrom = s.Clock.T()
	if len(s.Live()) == 0 {
		server.outageFrom = s.outageFrom
		err = errors.Join(err, s.reopenATenth())
	}
	server.Gauge = gauge.New(s.Site.Book, s.Clock.T(), s.inventory(server))
	server.vigil = s.newVigil(server)
	server.phases = s.newPhases(server)
	release()
	if err := errors.Join(err, s.Run()); err != nil {
		return err
	}
	return s.launch(server, step.Disk == "blank" || step.Disk == "usb")
}

// addressFor is a new address, or for "same" the server's own last one, or else that of the last to have died.
func (s *Stage) addressFor(step scenario.Step) (address int) {
	past := s.Servers()
	for _, server := range past {
		address = max(address, server.address+1)
	}
	if step.Address == "new" {
		return address
	}
	if own := s.Named(step.Server); own != nil {
		past = append(past, own)
	}
	for _, old := range slices.Backward(past) {
		if !slices.ContainsFunc(s.Live(), func(live *Server) bool { return live.address == old.address }) {
			return old.address
		}
	}
	s.Note("every address is in use, so server %s takes a new one", step.Server)
	return address
}

// inventory reads what every phone holds, as a server is about to start.
func (s *Stage) inventory(server *Server) []gauge.Phone {
	held := s.holdings(func(p *Phone) bool { return p.Reaches(server) })
	var phones []gauge.Phone
	for _, p := range s.Phones {
		if p.state().present {
			s.Site.Book.Judge.Carried(p.N, held[p.N].Carried)
			phones = append(phones, gauge.Phone{N: p.N, Awake: p.Reaches(server), Held: held[p.N]})
		}
	}
	return phones
}

// holdings reads every phone's disk, but for the slices of pages that a phone which counts has entire.
func (s *Stage) holdings(counts func(*Phone) bool) []pool.Holding {
	var whole event.Spans
	for _, p := range s.Phones {
		if counts(p) {
			whole = whole.Union(p.Whole())
		}
	}
	held := make([]pool.Holding, len(s.Phones))
	_ = each(s.Phones, func(p *Phone) error { // it cannot fail
		held[p.N] = p.Holding(whole)
		held[p.N].Large = s.Site.Book.Large()
		return nil
	})
	return held
}

// serverBackup copies the folder between two syncs.
func (s *Stage) serverBackup(step scenario.Step) (err error) {
	server := s.Named(step.Server)
	if slices.Contains(s.Live(), server) {
		if err := server.Adjust(s.ctx, func(r *rig.Settings) { r.Frozen = true }); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, server.Adjust(s.ctx, func(r *rig.Settings) { r.Frozen = false })) }()
	}
	return history.ReplaceDir(s.Site.ServerImage(step.Image), server.Dir)
}

func (s *Stage) serverDiskFull(step scenario.Step) (Undo, error) {
	server := s.Named(step.Server)
	fill := func(change int) error {
		server.full += change
		if !slices.Contains(s.Live(), server) {
			return nil
		}
		return server.Adjust(s.ctx, func(r *rig.Settings) { r.DiskFull = server.full > 0 })
	}
	return func() error { return fill(-1) }, fill(+1)
}

// operate has an operator try something on each running server in turn, for as long as it takes. If it is for a
// phone, only servers on that phone's side will do.
func (s *Stage) operate(what string, p *Phone, try func(context.Context, *Server) error) {
	s.errands.Add(1)
	s.chores.Go(func() {
		defer s.errands.Add(-1)
		var began time.Time // when it was first tried
		for told := false; drilltime.Pause(s.ctx, 20*time.Millisecond) == nil; {
			for _, server := range s.Live() {
				if p != nil && p.state().side != int(server.side.Load()) {
					continue
				}
				began = cmp.Or(began, time.Now())
				ctx, cancel := context.WithTimeout(s.ctx, 10*time.Second)
				err := try(ctx, server)
				cancel()
				if err == nil {
					return
				}
				if !told && time.Since(began) > 2*time.Second {
					told = true
					s.Note("%s has not worked so far: %v", what, err)
				}
			}
		}
	})
}
