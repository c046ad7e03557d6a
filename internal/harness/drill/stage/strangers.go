package stage

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/history"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/host/link"
)

// A stranger is a phone of another site, with a history and an outbox of its own, that knocks at this one's servers.
type stranger struct {
	*handset.Handset
	before phone.Status
	held   int // entries
}

// foreignPhones founds a second small site, and brings its phones here.
func (s *Stage) foreignPhones(step scenario.Step) (Undo, error) {
	other, err := scenario.Parse(fmt.Appendf(nil, `{"events":%d,"writes_per_s":0,"phones":{"count":%d,"wards":1}}`, 10*step.Count, step.Count))
	if err != nil {
		return nil, err
	}
	source := workload.Generate(other.Workload())
	first := len(s.strangers)
	site, err := history.Prepare(s.ctx, filepath.Join(s.Site.Dir, fmt.Sprint("foreign-", first)), history.Plan{
		Scenario: other, Source: source, From: -other.HistoryHours * 3600, Say: func(string, ...any) {},
	})
	if err != nil {
		return nil, fmt.Errorf("founding another site: %w", err)
	}
	for n := range step.Count {
		if err := s.admit(site, n, source); err != nil {
			return nil, err
		}
	}
	visitors := s.strangers[first:]
	return func() (err error) {
		for _, visitor := range visitors {
			s.checkStranger(visitor)
			err = errors.Join(err, visitor.CutPower())
		}
		return err
	}, nil
}

func (s *Stage) admit(site *history.Site, n int, source workload.Source) error {
	station := s.Channels[n%len(s.Channels)].AddStation(0)
	visitor := &stranger{Handset: handset.New(handset.Config{
		Dir: site.PhoneDir(n), Clock: s.Clock, Book: site.Book, Dial: link.Dialer{Connect: station.Dial}.Dial, Discover: func(context.Context) []string { return s.liveURLs() },
	})}
	s.strangers = append(s.strangers, visitor)
	if err := visitor.Boot(nil); err != nil {
		return err
	}
	for line, err := range source {
		if err != nil {
			return err
		}
		line.Phone = n
		visitor.Enter([]workload.Event{line}, false)
		break
	}
	visitor.before, _ = visitor.Status()
	visitor.held = visitor.Whole().Len()
	visitor.SetAwake(true)
	return nil
}

// checkStranger is one half of "no strangers": the phone got nothing. The judge has the other: it gave nothing.
func (s *Stage) checkStranger(visitor *stranger) {
	now, on := visitor.Status()
	was := visitor.before
	if on && (now.Online || now.Local != was.Local || now.Phones != was.Phones || visitor.Whole().Len() != visitor.held) {
		s.lie("a phone of another site was let in: it went from %+v to %+v", was, now)
	}
}
