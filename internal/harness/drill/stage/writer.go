package stage

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
)

// A Feed gives the next line of the workload, if there is one.
type Feed func() (line workload.Event, more bool, err error)

// A writer hands each line to its phone when it is due. Each phone takes its lines on its own goroutine, so a busy
// phone delays no other.
type writer struct {
	stop context.CancelFunc
	done chan struct{}

	mu     sync.Mutex
	next   float64 // when the next line is due
	err    error
	queues map[*Phone][]dueLine // a phone is present while its goroutine runs, and a line until it has been taken
}

type dueLine struct {
	workload.Event
	timed bool
}

// StartWriting plays the feed until it ends, or until StopWriting.
func (s *Stage) StartWriting(feed Feed) {
	ctx, stop := context.WithCancel(s.ctx)
	w := &writer{stop: stop, done: make(chan struct{}), next: math.Inf(-1), queues: map[*Phone][]dueLine{}}
	s.writer = w
	s.chores.Go(func() {
		defer close(w.done)
		line, more, err := feed()
		for ; more && err == nil; line, more, err = feed() {
			w.expect(line.T, nil)
			if s.Clock.Wait(ctx, line.T) != nil {
				break
			}
			s.hand(s.Phones[line.Phone], line)
		}
		w.expect(math.Inf(1), err)
	})
}

func (w *writer) expect(t float64, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.next = t
	w.err = err
}

func (s *Stage) hand(p *Phone, line workload.Event) {
	if p.suffers(scenario.PhonePowerCut, scenario.PhoneFrozen) {
		s.Site.Book.Skip(1)
		return
	}
	state := p.state()
	w := s.writer
	cutOff := state.away || slices.ContainsFunc(s.Live(), func(server *Server) bool { return !p.linkable(server) })
	if cutOff {
		s.Site.Book.CutOff(line.Line)
	}
	if state.away || p.suffers(scenario.PhoneAsleep) {
		s.Site.Book.Asleep(line.Line)
	}
	timed := !cutOff && state.awake && s.Scenario.SlowMbitS(state.channel, p.N) == 0 && s.Clock.RanAt(line.T)
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, running := w.queues[p]; !running {
		s.chores.Go(func() { w.enter(p) })
	}
	w.queues[p] = append(w.queues[p], dueLine{line, timed})
}

func (w *writer) enter(p *Phone) {
	for due := w.after(p, 0); len(due) > 0; due = w.after(p, len(due)) {
		p.wakeToWrite(due[len(due)-1].T)
		lines := make([]workload.Event, len(due))
		for i, line := range due {
			lines[i] = line.Event
			p.confirmDose(line.Event)
		}
		p.enterOrKeep(lines, due[0].timed)
	}
}

// after drops the lines that a phone has taken, and gives the rest.
func (w *writer) after(p *Phone, taken int) []dueLine {
	w.mu.Lock()
	defer w.mu.Unlock()
	due := w.queues[p][taken:]
	w.queues[p] = due
	if len(due) == 0 {
		delete(w.queues, p)
	}
	return due
}

// NextWrite is when the next line is due. It is infinite after the last.
func (s *Stage) NextWrite() float64 {
	s.writer.mu.Lock()
	defer s.writer.mu.Unlock()
	return s.writer.next
}

// AwaitWrites returns once phones have taken every line that is due before t.
func (s *Stage) AwaitWrites(ctx context.Context, t float64) error {
	for w := s.writer; ; {
		w.mu.Lock()
		waiting := w.next < t
		err := w.err
		for _, due := range w.queues {
			waiting = waiting || due[0].T < t
		}
		w.mu.Unlock()
		if err != nil || !waiting {
			return err
		}
		if err := drilltime.Pause(ctx, time.Millisecond); err != nil {
			return err
		}
	}
}

// StopWriting makes no more writes, and returns once those that were made are local.
func (s *Stage) StopWriting(ctx context.Context) error {
	s.writer.stop()
	<-s.writer.done
	if err := s.AwaitWrites(ctx, math.MaxFloat64); err != nil {
		return err
	}
	return each(s.Phones, func(p *Phone) error {
		p.endJoining()
		return p.Flush(ctx)
	})
}
