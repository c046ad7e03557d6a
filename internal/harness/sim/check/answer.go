package check

import (
	"bytes"
	"slices"

	"lifeboat/internal/model/event"
)

// An Answer is a server's history, with the fingerprints of the site and of each chart.
type Answer struct {
	History      []event.Entry
	Positions    event.Spans // with second stamps, which change the fingerprints and not the history
	Fingerprints []event.Hash
}

// Same checks that two servers agree to the byte.
func Same(a, b Answer) error {
	if err := sameEntries(a.History, b.History); err != nil {
		return err
	}
	if slices.Equal(a.Positions, b.Positions) && !slices.Equal(a.Fingerprints, b.Fingerprints) {
		return finding(ErrDiffers, "one history has the fingerprints %.4s, and also %.4s", a.Fingerprints, b.Fingerprints)
	}
	return nil
}

// ChartOf checks that a chart, less its holes, is its entity's share of the history.
func ChartOf(history []event.Entry, entity event.Entity, chart []event.Entry) error {
	share := slices.DeleteFunc(slices.Clone(history), func(e event.Entry) bool { return !names(&e.Event, entity) })
	return sameEntries(share, slices.DeleteFunc(slices.Clone(chart), isHole))
}

// Marked checks that a chart counts its holes, and admits to gaps if it has any.
func Marked(chart []event.Entry, missing int, admits bool) error {
	holes := len(chart) - len(slices.DeleteFunc(slices.Clone(chart), isHole))
	if holes != missing || holes > 0 && !admits {
		return finding(ErrHidden, "a chart has %d holes, and counts %d (admits to gaps: %v)", holes, missing, admits)
	}
	return nil
}

func isHole(e event.Entry) bool { return e.Body == nil }

func sameEntries(a, b []event.Entry) error {
	for i := range min(len(a), len(b)) {
		if !bytes.Equal(a[i].Append(nil), b[i].Append(nil)) {
			return finding(ErrDiffers, "place %d has %s %.14s, and also %s %.14s", i, a[i].Position, a[i].Body, b[i].Position, b[i].Body)
		}
	}
	if len(a) != len(b) {
		return finding(ErrDiffers, "%d events, and also %d", len(a), len(b))
	}
	return nil
}
