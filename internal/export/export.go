// Package export writes a site's history for other systems: as JSON Lines, CSV or FHIR R4.
package export

import (
	"fmt"
	"io"

	"lifeboat/internal/event"
)

// A Source is a history that does not change while it is read.
type Source interface {
	// Stretches cuts the history into pieces that can be read side by side, on any goroutine.
	// End to end, they have each event whose body is held, once, in order.
	Stretches() ([]func() ([]*event.Entry, error), error)
	// Author names the phone that wrote an event.
	Author(event.ID) string
}

// A Standing says how complete an export is.
type Standing struct {
	State       string // rebuilding, gaps, caught-up or whole
	Complete    bool   // nothing is known or feared to be missing
	Detail      string // the same, in a sentence
	Fingerprint string
}

// A Format is one way to write a history.
type Format struct {
	MediaType, Extension string

	write func(io.Writer, Source, Standing) error
}

// ParseFormat finds a format by name. The default is JSON Lines, which alone keeps every body byte for byte.
func ParseFormat(name string) (Format, error) {
	switch name {
	case "", "jsonl":
		return Format{MediaType: "application/jsonl", Extension: "jsonl", write: writeLines}, nil
	case "csv":
		return Format{MediaType: "text/csv; charset=utf-8", Extension: "csv", write: writeCSV}, nil
	case "fhir":
		return Format{MediaType: "application/fhir+ndjson", Extension: "ndjson", write: writeFHIR}, nil
	}
	return Format{}, fmt.Errorf("%q is not an export format; use jsonl, csv or fhir", name)
}

// Write writes the whole history. CSV and FHIR hold the standing; with JSON Lines the caller must report it.
func (f Format) Write(w io.Writer, src Source, standing Standing) error {
	return f.write(w, src, standing)
}
