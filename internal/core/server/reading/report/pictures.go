package report

import (
	"fmt"

	"lifeboat/internal/core/server/known/history"
)

// Pictures is the standing of a site's pictures. A missing one is a hole on its chart, and holds nothing else back.
type Pictures struct {
	Held    int `json:"held"`
	Missing int `json:"missing"` // known to exist and not held, written off or not
	Unsafe  int `json:"unsafe"`  // held, and neither on three phones nor in enough shares; set only in a Status
	// Coming is set while a rebuild is still fetching some of the missing ones.
	Coming bool `json:"coming"`

	WrittenOff int `json:"written_off"` // of the missing
	// Unsent is those of the missing that no server has stamped. They have no positions to write off, so nothing waits for them.
	Unsent int `json:"-"`
}

// PicturesOf counts them.
func PicturesOf(h *history.History, coming bool) Pictures {
	missing, unsent := h.MissingPictures(), h.SkippedPictures()
	return Pictures{
		Held: h.Ledger.Pictures().Held.Len(), Missing: missing.Len() + unsent, WrittenOff: missing.Intersect(h.Roster.WrittenOff()).Len(),
		Coming: coming && len(missing) > 0, Unsent: unsent,
	}
}

// Awaited is how many missing ones have stamps, and nobody has given up.
func (p Pictures) Awaited() int { return p.Missing - p.WrittenOff - p.Unsent }

func (p Pictures) exceptions() (lines []string) {
	if p.Awaited() > 0 {
		lines = append(lines, fmt.Sprintf("%d pictures that have not arrived", p.Awaited()))
	}
	if p.Unsent > 0 {
		lines = append(lines, fmt.Sprintf("%d pictures that phones took, and have not handed over", p.Unsent))
	}
	if p.WrittenOff > 0 {
		lines = append(lines, fmt.Sprintf("%d missing pictures, written off", p.WrittenOff))
	}
	return lines
}

// Incomplete is Unsettled for one who must have every picture too, as an archive must.
func (st Standing) Incomplete() bool { return st.Unsettled() || st.Pictures.Awaited() > 0 }

// WithPictures is the standing for one who waits until all that is within reach has come. That is still rebuilding while
// pictures are, though the records may be whole.
func (st Standing) WithPictures() Standing {
	if st.Pictures.Coming {
		st.State = Rebuilding
	}
	return st
}
