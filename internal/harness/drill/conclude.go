package drill

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/judge"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/stage"
	"lifeboat/internal/service/control"
)

// The files of the results.
const (
	historyFile  = "history.jsonl"
	exportFile   = "export.jsonl"
	statusFile   = "status.json"
	missingFile  = "missing.json"
	scenarioFile = "scenario.json"
	timesFile    = "times.json"
	reportFile   = "report.json"
)

// conclude takes the last server's word, has it judged, and writes the results.
func (d *drill) conclude(ctx context.Context, director *director) (*Report, error) {
	last := d.stage.Leader()
	d.say("judging server %s", last.Name)
	report := &Report{Name: d.Scenario.Name, Seed: d.Scenario.Seed, EndedS: math.Round(d.stage.Clock.T()), Rebuilds: []Rebuild{}}
	servers := d.measure(report, director.routine)
	d.measureOutage(report, director.outage)
	d.measureRecovery(report, director.stoppedAt)
	for _, r := range report.Rebuilds { // judging a large site takes minutes
		d.say("not yet judged: server %s had care ready %s, its board %s, the charts in use %s, and settled %s, with %.1f s of CPU, %.1f in its loop, and %.0f MiB",
			r.Server, after(r.CareReadyS), after(r.BoardS), after(r.ChartsInUseS), after(r.SettledS), r.ServerCPUS, r.LoopCPUS, r.ServerPeakMiB)
	}
	if err := d.writeJSON(timesFile, report.Rebuilds); err != nil {
		return nil, err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return d.judge(groupCtx, last, report) })
	group.Go(func() error { return d.setFloors(groupCtx, servers, report.Rebuilds) })
	if d.keepsOut {
		group.Go(func() error { return d.writeFile(historyFile, d.site.Book.WriteHistory) })
	}
	if err := group.Wait(); err != nil {
		return nil, errors.Join(d.stage.Crashed(), err)
	}
	d.tryPromises(report)
	d.remark(report)
	d.countLosses(report)
	report.TookS = math.Round(time.Since(d.began).Seconds()*10) / 10
	return report, d.writeJSON(reportFile, report)
}

// measure fills in the report's figures, and returns the server of each rebuild.
func (d *drill) measure(report *Report, day *window) (servers []*stage.Server) {
	waits := d.site.Book.SafeWaits(day.from, day.to, func(int) bool { return false })
	report.SafeP99Ms = waits.P99Ms()
	report.SafeSamples = len(waits)
	report.RoutineSeenP99Ms = d.site.Book.SeenWaits(day.from, day.to, day.to, d.stage.Viewers()).P99Ms()
	report.RoutineProtectedP99Ms = logbook.WaitsOf(d.site.Book.Protections(day.from, day.to), day.to).P99Ms()
	d.measureFreezes(report)
	report.RoutineAirBytes = day.airBytes
	report.RoutineAirShare = math.Round(day.airShare*1000) / 1000
	report.RoutineMessages = day.messages
	report.Pockets = day.pockets()
	peak := d.site.PeakBytes
	for _, p := range d.stage.Phones {
		peak = max(peak, p.PeakBytes())
	}
	report.PhonePeakMB = math.Round(float64(peak)/handset.MB*100) / 100
	for _, server := range d.stage.Servers() {
		if server.Gauge == nil || server.Name == lastServer {
			continue
		}
		result := d.stage.Result(server)
		servers = append(servers, server)
		report.Rebuilds = append(report.Rebuilds, result)
	}
	return servers
}

// measureOutage fills in the figures of copying between phones, if an outage was measured.
func (d *drill) measureOutage(report *Report, outage *window) {
	if outage == nil {
		return
	}
	waits := d.site.Book.CopiedWaits(outage.from, outage.to, d.stage.Clock.T())
	report.CopiedP99Ms = new(waits.P99Ms())
	report.CopiedSamples = len(waits)
	waits = d.site.Book.OutageSeenWaits(outage.from, outage.to, d.stage.Clock.T(), d.stage.Viewers())
	report.SeenP99Ms = new(waits.P99Ms())
	report.SeenSamples = len(waits)
	report.OutageAirShare = new(math.Round(outage.airShare*1000) / 1000)
	report.OutageMessages = outage.messages
	report.OutagePockets = outage.pockets()
}

func (d *drill) judge(ctx context.Context, last *stage.Server, report *Report) error {
	ending, err := d.stage.Ending(ctx, last)
	if err != nil {
		return err
	}
	status, errStatus := last.Status(ctx)
	missing, errMissing := last.Missing(ctx)
	if err := errors.Join(errStatus, errMissing, d.writeJSON(statusFile, status), d.writeJSON(missingFile, missing)); err != nil {
		return err
	}
	export := d.streamExport(ctx, last)
	defer export.Close()
	stage.TakeWord(&ending, export, status, missing)
	var verdict judge.Verdict
	verdict, err = d.site.Book.Judge.Judge(ending)
	report.Verdict = verdict
	report.State = ending.Status.State
	return err
}

// streamExport gives a server's export as it comes. It goes to a file only if the results are kept, since six weeks
// of it are 7 GB. The reader gets to the end only after that file is complete.
func (d *drill) streamExport(ctx context.Context, from *stage.Server) io.ReadCloser {
	r, w := io.Pipe()
	export := func(to io.Writer) error {
		if _, err := from.Export(ctx, to, control.ExportOptions{Partial: true}); err != nil {
			return fmt.Errorf("exporting from server %s: %w", from.Name, err)
		}
		return nil
	}
	go func() {
		if !d.keepsOut {
			w.CloseWithError(export(w))
			return
		}
		w.CloseWithError(d.writeFile(exportFile, func(file io.Writer) error { return export(io.MultiWriter(file, w)) }))
	}()
	return r
}

// tryPromises holds each server that died to its word on how many phones are enough.
func (d *drill) tryPromises(report *Report) {
	for i, server := range d.stage.Servers() {
		draws := d.stage.TryPromise(server)
		if i > 0 {
			continue
		}
		promise := server.Promise()
		report.PhonesNeeded = promise.PhonesNeeded
		report.PhonesNeededForEssentials = promise.PhonesNeededForEssentials
		report.PhonesCounted = promise.PhonesCounted
		report.PhoneDraws = draws
		if !promise.PromisedUntil.IsZero() {
			report.PromisedUntilS = new(float64(promise.PromisedUntil.UnixMilli()-d.site.Epoch.Wall(0)) / 1000)
		}
	}
}

// countLosses adds the ages of what was lost for good, and then names each promised time that was missed.
func (d *drill) countLosses(report *Report) {
	losses := d.site.Book.Losses(report.LostLines, report.EndedS)
	report.PicturesWritten, report.PicturesLostForGood = losses.PicturesWritten, losses.Pictures.Count
	report.OldestLostS = math.Round(losses.Text.Oldest*10) / 10
	report.OldestPictureLostS = math.Round(losses.Pictures.Oldest*10) / 10
	report.findMisses(survival{Losses: losses, enough: d.stage.EnoughSurvived(), periodS: d.Scenario.Sync.PeriodS, memoryMiB: d.Scenario.Server.MemoryMiB})
}

// remark adds what the stage saw for itself.
func (d *drill) remark(report *Report) {
	book := d.site.Book
	report.UnwrittenLines = book.Skipped + book.Refused + d.input.late
	if report.UnwrittenLines > 0 {
		d.stage.Note("%d lines were not written: %d found their phone gone or off, %d were refused, and %d come after run_s",
			report.UnwrittenLines, book.Skipped, book.Refused, d.input.late)
	}
	if d.site.Borrowed {
		d.stage.Note("another build prepared this site, so what its phones held need not be what this build would have left on them")
	}
	notes, lies, reads := d.stage.Remarks()
	report.Notes = notes
	report.FalseClaims += len(lies)
	report.Findings = append(report.Findings, lies[:min(len(lies), 8)]...)
	report.ChartReadP99Ms = logbook.Waits(reads).P99Ms()
	report.ChartReads = len(reads)
}

func (d *drill) writeFile(name string, write func(io.Writer) error) error {
	f, err := os.Create(filepath.Join(d.Out, name))
	if err != nil {
		return err
	}
	w := bufio.NewWriterSize(f, 1<<16)
	return errors.Join(write(w), w.Flush(), f.Close())
}

func (d *drill) writeJSON(name string, value any) error {
	return d.writeFile(name, func(w io.Writer) error { return WriteJSON(w, value) })
}

// WriteJSON writes a result as the files have it.
func WriteJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
