package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"time"

	"lifeboat/check/record"
)

// Standing is what a server claims of the site, or of a chart.
type Standing struct {
	State   string    `json:"state"`
	Missing int       `json:"missing"`
	Unheard []string  `json:"unheard"`
	AsOf    time.Time `json:"as_of"`
	Except  []string  `json:"except"`
}

// Status is what `lifeboat status --json` prints.
type Status struct {
	Standing
	Events      int      `json:"events"`
	Fingerprint string   `json:"fingerprint"`
	Term        string   `json:"term"`
	Stamping    bool     `json:"stamping"`
	Unsafe      int      `json:"unsafe"`
	Pending     []string `json:"pending"`
	Servers     []Server `json:"servers"`
	// Checkpoint is the newest that an earlier server signed. It is zero if the phones had none.
	Checkpoint struct {
		Verdict string `json:"verdict"`
		Events  int    `json:"events"`
	} `json:"checkpoint"`
}

// A Server is one that has stamped for the site.
type Server struct {
	Key  string `json:"key"`
	This bool   `json:"this"`
}

// Clinical is some of what a patient's records come to.
type Clinical struct {
	Triage struct {
		Category string `json:"category"`
	} `json:"triage"`
	Alerts []struct {
		Kind string `json:"kind"`
	} `json:"alerts"`
	Orders []Order `json:"orders"`
}

// An Order is a drug order that stands on a chart.
type Order struct {
	ID      string `json:"id"`
	Stopped bool   `json:"stopped"`
}

// Clinical reads a complete chart's clinical state.
func (a *API) Clinical(ctx context.Context, patient Entity) (Clinical, error) {
	var chart struct {
		Patient Clinical `json:"patient"`
	}
	_, err := a.read(ctx, patient.chart(), &chart)
	return chart.Patient, err
}

func (e Entity) chart() string { return "charts/" + e.Type + "/" + url.PathEscape(e.Key) }

// Status asks where the server stands, and records the term that it is stamping in.
func (a *API) Status(ctx context.Context) (Status, error) {
	var status Status
	_, err := a.read(ctx, "status", &status)
	var first record.Position
	if err == nil && status.Stamping && first.UnmarshalText([]byte(status.Term+":1")) == nil {
		a.add(record.Record{Term: &record.Term{Server: a.URL, Term: first.Term}})
	}
	return status, err
}

// early is the limits of a chart that is given before the history is back.
type early struct {
	AllSince          string `json:"all_since"`
	LargeMissing      int    `json:"large_missing"`
	MayLackWrittenOff bool   `json:"may_lack_written_off"`
}

// ReadChart reads one chart, and records it.
func (a *API) ReadChart(ctx context.Context, entity Entity, plain bool) error {
	var chart struct {
		Standing    Standing        `json:"standing"`
		Partial     bool            `json:"partial"`
		Fingerprint string          `json:"fingerprint"`
		Patient     json.RawMessage `json:"patient"`
		Early       *early          `json:"early"`
		Timeline    []struct {
			record.Hole
			Missing bool `json:"missing"`
		} `json:"timeline"`
	}
	if _, err := a.read(ctx, entity.chart()+query(plain), &chart); err != nil {
		return err
	}
	view := record.View{
		Source: record.Chart, Of: a.URL, Entity: entity.String(), Plain: plain, Fingerprint: chart.Fingerprint,
		State: chart.Standing.State, AsOf: chart.Standing.AsOf.UnixMilli(),
	}
	view.Exceptions = chart.Standing.Except
	switch {
	case !chart.Partial:
		view.Fold = digest(chart.Patient)
	case chart.Early == nil:
	case *chart.Early == early{}:
		view.Early = record.Unlimited
	default:
		view.Early = record.Limited
	}
	for _, line := range chart.Timeline {
		line.Entity = view.Entity
		if line.Missing {
			view.Holes = append(view.Holes, line.Hole)
		} else {
			view.Lines = append(view.Lines, &record.Line{ID: line.ID, Position: line.Position, Author: line.Author})
		}
	}
	a.addView(ctx, &view)
	return nil
}

// ReadExport reads the whole history, and records it. If the site stood still meanwhile, its fingerprint and gaps go with it.
func (a *API) ReadExport(ctx context.Context, plain, final bool) error {
	before, err := a.Status(ctx)
	if err != nil {
		return err
	}
	view := record.View{Source: record.Export, Of: a.URL, Plain: plain, Final: final}
	if err := a.readHistory(ctx, &view); err != nil {
		return err
	}
	listed := view
	if a.readGaps(ctx, &listed) == nil {
		after, err := a.Status(ctx)
		if err == nil && after.Fingerprint == before.Fingerprint && after.Term == before.Term && after.Missing == before.Missing {
			view, view.Listed, view.Fingerprint = listed, true, after.Fingerprint
		}
	}
	a.addView(ctx, &view)
	return nil
}

func (a *API) readHistory(ctx context.Context, view *record.View) error {
	reply, err := a.read(ctx, "export"+query(view.Plain), nil)
	if err != nil {
		return err
	}
	standing, err := url.PathUnescape(reply.Header.Get("Lifeboat-Standing"))
	if err != nil {
		return err
	}
	for i, word := range strings.Fields(standing) {
		word = strings.TrimRight(word, ":,;.")
		if asOf, err := time.Parse(time.RFC3339, word); err == nil {
			view.AsOf = asOf.UnixMilli()
		} else if i == 0 {
			view.State = word
		}
	}
	view.Exceptions = strings.Split(standing, "; except ")[1:]
	view.Lines, err = parseExport(reply.Body)
	if err != nil {
		a.add(record.Record{Probe: &record.Probe{Promise: 1, Claim: "an export can be read", Failure: err.Error()}})
	}
	return err
}

func (a *API) readGaps(ctx context.Context, view *record.View) error {
	var gaps struct {
		Unnamed  []record.Range `json:"unnamed"`
		Entities []struct {
			Entity
			Entries []record.Hole `json:"entries"`
		} `json:"entities"`
	}
	if _, err := a.read(ctx, fmt.Sprintf("gaps?limit=%d", 1<<30), &gaps); err != nil {
		return err
	}
	view.Unnamed = gaps.Unnamed
	for _, chart := range gaps.Entities {
		for _, hole := range chart.Entries {
			hole.Entity = chart.String()
			view.Holes = append(view.Holes, hole)
		}
	}
	return nil
}

func query(plain bool) string {
	if plain {
		return ""
	}
	return "?partial"
}
