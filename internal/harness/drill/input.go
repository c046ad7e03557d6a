package drill

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"

	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/stage"
	"lifeboat/internal/harness/drill/workload"
)

// anyPhone bounds the phones of a file that comes with no scenario.
const anyPhone = 10_000

// An input is the writes of a drill.
type input struct {
	source workload.Source
	digest string // of a file's lines
	writes int
	late   int     // lines that are due after run_s
	first  float64 // no line is due before this
}

// readInput settles the scenario and the writes. A file is read through first, so that a bad line is refused at once.
func (d *drill) readInput() error {
	phones := anyPhone
	fit := d.Scenario == nil
	if fit {
		d.Scenario = scenario.Default()
	} else {
		phones = d.Scenario.Phones.Count
	}
	s := d.Scenario
	if d.Seed != nil {
		s.Seed = *d.Seed
	}
	if d.Events == "" {
		d.input = input{source: workload.Generate(s.Workload()), first: -max(s.HistoryHours*3600, workload.LeadInS)}
		d.input.writes = s.Events + int(s.WritesPerS*max(0, liveFrom(s)+workload.LeadInS))
		d.input.writes += int(s.Photos.PerDay * max(0, liveFrom(s)+s.HistoryHours*3600) / 86400)
		return nil
	}
	path, err := rereadable(d.Events, d.work)
	if err != nil {
		return err
	}
	d.input = input{source: workload.File(path, phones), first: math.Inf(1)}
	return d.input.survey(s, fit)
}

// survey counts a file's lines. With fit, it gives the scenario the phones and the time that they need.
func (in *input) survey(s *scenario.Scenario, fit bool) error {
	sum := sha256.New()
	for line, err := range in.source {
		if err != nil {
			return err
		}
		if fit {
			s.Phones.Count = max(s.Phones.Count, line.Phone+1)
			s.RunS = max(s.RunS, line.T)
		}
		if line.T > s.RunS {
			in.late++
			continue
		}
		in.writes++
		in.first = min(in.first, line.T)
		fmt.Fprintf(sum, "%d %s\n", line.Line, line.Text)
	}
	in.digest = fmt.Sprintf("%x", sum.Sum(nil))
	return nil
}

// rereadable returns a path with the same text that can be read more than once, as a pipe cannot.
func rereadable(path, work string) (string, error) {
	from, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer from.Close()
	if info, err := from.Stat(); err != nil || info.Mode().IsRegular() {
		return path, err
	}
	to, err := os.Create(filepath.Join(work, "events.jsonl"))
	if err != nil {
		return "", err
	}
	_, err = io.Copy(to, from)
	return to.Name(), errors.Join(err, to.Close())
}

// feedOf gives the lines that are due from one time to another. It reads past the earlier ones before it returns.
func feedOf(ctx context.Context, source workload.Source, from, to float64) (stage.Feed, func()) {
	next, stop := iter.Pull2(source)
	line, err, more := next()
	for more && err == nil && line.T < from && ctx.Err() == nil {
		line, err, more = next()
	}
	return func() (workload.Event, bool, error) {
		due := line
		fault := err
		ok := more && line.T <= to
		line, err, more = next()
		return due, ok, fault
	}, stop
}
