package export

import (
	"fmt"
	"io"
	"iter"
	"time"

	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
)

// A Source is a history that does not change while it is read.
type Source interface {
	// Stretches cuts the history into pieces that can be read side by side, on any goroutine.
	// End to end, they have each event whose body is held, once, in order.
	Stretches() ([]func() ([]*event.Entry, error), error)
	// HeldCharts gives a reader of any one entity's share of those stretches.
	HeldCharts() event.ChartReader
	// EntitiesWhere yields those that have a chart and pass a test, once each, in order of their first entries.
	EntitiesWhere(func(event.Entity) bool) iter.Seq2[event.Entity, error]
	// Kin gives the entities whose charts must be read with one's.
	Kin(event.Entity) ([]event.Entity, error)
	cases.Roster
}

// A Standing says how complete an export is.
type Standing struct {
	State       string // rebuilding, gaps, caught-up or whole
	Complete    bool   // nothing is known or feared to be missing
	Detail      string // the same, in a sentence
	Fingerprint string
	Gaps        Gaps
	At          int64 // the site's time, in Unix milliseconds
}

// A Format is one way to write a history.
type Format struct {
	MediaType, Extension string
	// Scratch is a folder with room for about a tenth of the export, for a format that must put it in another order.
	Scratch string

	write func(io.Writer, Source, Standing) error
	// spooled takes the place of write in such a format.
	spooled func(w io.Writer, src Source, standing Standing, scratch string) error
}

// ParseFormat finds a format by name. The default is JSON Lines, which alone keeps every body byte for byte.
func ParseFormat(name string) (Format, error) {
	switch name {
	case "", "jsonl":
		return Format{MediaType: "application/jsonl", Extension: "jsonl", write: writeLines}, nil
	case "archive":
		return Format{MediaType: "application/jsonl", Extension: "archive.jsonl", write: writeArchive}, nil
	case "csv":
		return Format{MediaType: "text/csv; charset=utf-8", Extension: "csv", write: writeCSV}, nil
	case "csv-zip":
		return Format{MediaType: "application/zip", Extension: "csv.zip", write: writeCSVZip}, nil
	case "patients":
		return Format{MediaType: "text/csv; charset=utf-8", Extension: "patients.csv", write: writePatients}, nil
	case "fhir":
		return Format{MediaType: "application/fhir+ndjson", Extension: "ndjson", write: writeFHIR}, nil
	case "fhir-zip":
		return Format{MediaType: "application/zip", Extension: "fhir.zip", spooled: writeFHIRZip}, nil
	}
	return Format{}, fmt.Errorf("%q is not an export format; use jsonl, archive, csv, csv-zip, fhir, fhir-zip or patients", name)
}

// Write writes the whole history. CSV and FHIR hold the standing; with JSON Lines the caller must report it.
func (f Format) Write(w io.Writer, src Source, standing Standing) error {
	if f.spooled != nil {
		return f.spooled(w, src, standing, f.Scratch)
	}
	return f.write(w, src, standing)
}

// label is the state, marked unless it can be taken at its word.
func (s Standing) label() string {
	if s.Complete {
		return s.State
	}
	return s.State + " (may be incomplete)"
}

// The times that RFC 3339 and FHIR can both write.
var (
	earliest = time.Date(1, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	latest   = time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC).UnixMilli()
)

func instant(ms int64) string {
	return time.UnixMilli(min(max(ms, earliest), latest)).UTC().Format(time.RFC3339)
}
