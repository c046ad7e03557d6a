package history

import (
	"cmp"
	"context"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/drill/grow"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
)

// growStart founds the site with all of its history but the hours that are to be played, and leaves the plan with those.
// The judge is told that the grown writes are safe, so the phones that join afterwards must be given enough of each.
func (p *past) growStart(ctx context.Context) error {
	s := p.Scenario
	playFrom := -s.PlayedHours * 3600
	var toPlay []workload.Event
	mission := grow.Mission{
		Epoch: p.site.Epoch, Posts: s.Phones.Count, Wards: s.Phones.Wards, PageSize: cmp.Or(s.Server.PageSize, server.DefaultPageSize),
		Source: workload.Filter(p.Source, func(w workload.Event) bool {
			if w.T >= playFrom {
				toPlay = append(toPlay, w)
			}
			return w.T < playFrom
		}),
	}
	mission.Stamped = func(w workload.Event, e *event.Entry) {
		p.Writes--
		p.grown++
		p.site.Book.Wrote(w, e.ID, nil, false)
		p.site.Book.Told(w.T, []phone.Notice{{ID: e.ID, State: event.Safe, Position: e.Position}})
		if w.Line%(1<<20) == 0 {
			p.Say("history: %d writes grown", w.Line)
		}
	}
	k, err := grow.NewSite(ctx, p.site.ServerDir(scenario.FirstServer), URL(0), p.From-1, mission)
	if err != nil {
		return err
	}
	p.Source = func(yield func(workload.Event, error) bool) {
		for _, w := range toPlay {
			if !yield(w, nil) {
				return
			}
		}
	}
	p.From = playFrom
	p.clock.StopAt(playFrom)
	return k.Save(p.site.Kit())
}

// awaitServer waits until the server is stamping, and has decoded any history that was grown.
func (p *past) awaitServer(ctx context.Context) error {
	for {
		var status server.Status
		if err := p.server.Do(ctx, func(s *server.Server) { status = s.Status() }); err != nil || status.Stamping && status.Missing == 0 {
			return err
		}
		wake.After(ctx, 100*time.Millisecond)
	}
}

// awaitDirectory waits until the phones have been sent the directory of the history that was grown. A real server makes that
// as the mission goes on. This one must first read every chart, which takes longer than the rest of the history takes to play.
func (p *past) awaitDirectory(ctx context.Context) error {
	err := p.syncAll(ctx)
	for publishing := true; publishing && err == nil; wake.After(ctx, 100*time.Millisecond) {
		err = p.server.Do(ctx, func(s *server.Server) { publishing = s.Publishing() })
	}
	return err
}
