package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"lifeboat/internal/harness/drill/scenario"
)

// A line is one step of a story: a verb, whom it happens to, and options such as for=3s.
type line struct {
	verb    scenario.Action // one of the drill's, or a word of the simulator's own
	subject string
	options map[string]string
}

func parseLine(text string) (l line) {
	text, _, _ = strings.Cut(text, "#")
	l.options = map[string]string{}
	for _, word := range strings.Fields(text) {
		if name, value, ok := strings.Cut(word, "="); ok {
			l.options[name] = value
		} else if l.verb == "" {
			l.verb = scenario.Action(word)
		} else {
			l.subject = word
		}
	}
	return l
}

func (l line) number(name string, otherwise int) int {
	if text, ok := l.options[name]; ok {
		return must(strconv.Atoi(text))
	}
	return otherwise
}

func (l line) duration(name string, otherwise time.Duration) time.Duration {
	if text, ok := l.options[name]; ok {
		return must(time.ParseDuration(text))
	}
	return otherwise
}

// settings are the options of a story's first line.
type settings struct {
	seed                 uint64
	founders, wards      int
	entities, pageSize   int
	spellings            int // of each patient
	partBytes            int
	pictureEvery         int    // one write in so many is a picture
	native, powered      string // selectors of phones; with none native, phones do not copy to each other
	noCustody, edges     bool
	syncPeriod           time.Duration
	day                  time.Duration // how long a page may stay open; zero for the real day
	latency, fsync, work time.Duration // the longest that a message, a sync and a job take
}

func settingsOf(l line) settings {
	return settings{
		seed: uint64(l.number("seed", 1)), founders: l.number("phones", 5), wards: l.number("wards", 2),
		entities: l.number("patients", 6), pageSize: l.number("page", 8), noCustody: l.options["custody"] == "off",
		spellings: l.number("spellings", 1), native: l.options["native"], powered: l.options["powered"], edges: l.options["edges"] == "yes",
		pictureEvery: l.number("pictures", 0), day: l.duration("day", 0),
		syncPeriod: l.duration("sync", 10*time.Second), latency: l.duration("latency", 10*time.Millisecond),
		fsync: l.duration("fsync", 5*time.Millisecond), work: l.duration("work", 5*time.Millisecond), partBytes: l.number("part", 0),
	}
}

// Play runs a story, ends its faults, and demands recovery. It returns the first promise that is broken.
// If log is not nil, every step and message is written to it.
func Play(story string, log io.Writer) (w *World, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("panic: %v\n%s", p, debug.Stack())
		}
	}()
	w, err = Begin(story, log)
	if err != nil {
		return w, err
	}
	if w.ending {
		return w, w.finishClosing()
	}
	return w, w.heal()
}

// Begin runs a story, and leaves the site as it is at the last line.
func Begin(story string, log io.Writer) (*World, error) {
	for text := range strings.Lines(story) {
		if l := parseLine(text); l.verb == "site" {
			w := newWorld(settingsOf(l), log)
			if err := w.found(); err != nil {
				return w, err
			}
			return w, w.Continue(story)
		}
	}
	return nil, errors.New("the story has no site")
}

// Continue runs more lines of a story.
func (w *World) Continue(story string) error {
	for n, text := range strings.Split(story, "\n") {
		if l := parseLine(text); l.verb != "" && l.verb != "site" {
			w.logf("> %s", text)
			err := w.step(l)
			w.survey()
			if err = cmp.Or(err, w.record.Err()); err != nil {
				return fmt.Errorf("line %d (%s): %w", n+1, text, err)
			}
		}
	}
	return nil
}

// found starts server A on a new site, and enrols the first phones.
func (w *World) found() error {
	first := w.machine("A")
	first.format(w.kits.inUse)
	first.lead(true)
	for n := range w.founders {
		w.join(n)
	}
	return w.waitFor(patience, func() error {
		for _, d := range w.phones {
			if d.joined == 0 {
				return fmt.Errorf("%s cannot join", d.name)
			}
		}
		return nil
	})
}

func (w *World) step(l line) error {
	if do, ok := phoneSteps[l.verb]; ok {
		for _, d := range w.selected(l.subject) {
			if d.app != nil {
				do(d, l)
			}
		}
	} else if do, ok := operatorSteps[l.verb]; ok {
		for _, d := range w.selected(l.subject) {
			do(d, l)
		}
	} else if do, ok := serverSteps[l.verb]; ok {
		do(w.machine(l.subject), l)
	} else if do, ok := siteSteps[l.verb]; ok {
		do(w, l)
	} else if l.verb == "expect" {
		return w.waitFor(l.duration("within", 0), func() error { return w.expect(l) })
	} else {
		return errors.New("no such step")
	}
	return nil
}

func (w *World) selected(phones string) (devices []*device) {
	for _, n := range must(scenario.ParseSelector(phones)).List(len(w.phones)) {
		devices = append(devices, w.phones[n])
	}
	return devices
}

// lasting raises a fault's count until the line's time is up, or else until the story ends.
func (w *World) lasting(l line, change func(by int)) {
	change(+1)
	ended := false
	undo := func() {
		if !ended {
			ended = true
			change(-1)
		}
	}
	w.undo = append(w.undo, undo)
	if d := l.duration("for", 0); d > 0 {
		w.after(d, undo)
	}
}
