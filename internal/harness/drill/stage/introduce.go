package stage

import (
	"context"
	"errors"
	"slices"
	"time"

	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/scenario"
)

// introductionPatience is how long the phones may get nowhere in reporting to the first server.
const introductionPatience = 10 * time.Second

// introduce has every phone report to the first server, wherever its shift has it, and sync nothing.
//
// In the scenario that server has run since the site began, but its process has only just started. If it knew
// nothing of the absent phones, it would take their pages for uncopied and hand them all to the shift that is
// present. That would undo what shifts do to custody, minutes before the fault.
func (s *Stage) introduce(first *Server, phones []*Phone) (err error) {
	now := s.Clock.T()
	asleep := func(p *Phone) bool {
		awake, _ := p.rota.Awake(now)
		return !awake
	}
	if !slices.ContainsFunc(phones, asleep) {
		return nil
	}
	if err := s.SetSkipping(true); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.SetSkipping(false)) }()
	for _, p := range phones {
		p.PostponeSync()
		p.apply(true, now)
	}
	calm, err := s.Calm(s.ctx, introductionPatience)
	if err == nil && (!calm || !s.awaitHeard(first, phones)) {
		s.Note("not every phone reported to the first server: %s", s.Unrest())
	}
	return err
}

// awaitHeard reports whether a server hears some phones in time. A phone is calm once it has sent its report, which
// would be lost if it were sent off the site at that moment.
func (s *Stage) awaitHeard(server *Server, phones []*Phone) bool {
	ctx, cancel := context.WithTimeout(s.ctx, introductionPatience)
	defer cancel()
	for {
		status, err := server.Status(ctx)
		unheard := func(p *Phone) bool { return slices.Contains(status.Unheard, scenario.PhoneName(p.N)) }
		if err == nil && !slices.ContainsFunc(phones, unheard) {
			return true
		}
		if drilltime.Pause(ctx, 20*time.Millisecond) != nil {
			return false
		}
	}
}
