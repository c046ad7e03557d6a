package tally

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"lifeboat/internal/harness/drill/judge"
	"lifeboat/internal/model/event"
)

// A Verdict counts broken promises, and says how much was checked. Where only digests differ, a boot counts once.
type Verdict struct {
	judge.Broken
	// Unfinished is the writes that were absent from a server that still said it was rebuilding.
	Unfinished int `json:"unfinished"`

	Written   int `json:"written"` // and told local, by phones whose record survives
	Recovered int `json:"recovered"`
	Matched   int `json:"matched"` // recovered, with contents and order confirmed by a digest
	Placed    int `json:"placed"`  // and positions too
	// Forfeited is the writes that no promise covers, and that went with their phones.
	Forfeited int `json:"forfeited"`
	// Copied is the writes that were called copied. Rescued is those recovered of destroyed phones, though never called safe.
	Copied  int `json:"copied"`
	Rescued int `json:"rescued"`

	Findings []string `json:"findings,omitempty"`
}

// OK reports whether every promise held, and nothing was still on its way.
func (v Verdict) OK() bool {
	return v.Broken.OK() && v.Unfinished == 0
}

const mostFindings = 40

// Fault adds n to count, which is one of v's own fields.
func (v *Verdict) Fault(count *int, n int, format string, args ...any) {
	*count += n
	if n > 0 && len(v.Findings) < mostFindings {
		v.Findings = append(v.Findings, fmt.Sprintf(format, args...))
	}
}

// A Site is all the evidence about one site.
type Site struct {
	Name       string
	Claims     []Claim
	Export     Export
	Rebuilding bool
	Missing    int // how many entries the server lists as gaps
	LostPhones int
	// Unrecorded says whether a phone's record was destroyed or cut short, so that it may have boots with no claim.
	Unrecorded func(phone int) bool
}

// Compare holds a site's claims against its export.
func (v *Verdict) Compare(s Site) {
	e := s.Export
	absent := 0
	unclaimed := maps.Clone(s.Export.Sums)
	v.Recovered += e.Events
	v.Fault(&v.Duplicated, e.Duplicated, "%s: %d events are exported twice", s.Name, e.Duplicated)
	v.Fault(&v.Reordered, e.Reordered, "%s: %d events are out of order", s.Name, e.Reordered)
	v.Fault(&v.Altered, e.Unreadable, "%s: %d lines are unreadable, or name no phone", s.Name, e.Unreadable)
	for _, c := range s.Claims {
		delete(unclaimed, c.Key)
		absent += v.compareBoot(s, c)
	}
	for _, key := range slices.Sorted(maps.Keys(unclaimed)) {
		number, _, _ := strings.Cut(key, ".")
		if phone, _ := strconv.Atoi(number); !s.Unrecorded(phone) {
			v.Fault(&v.Altered, 1, "%s: boot %s is exported, but wrote nothing", s.Name, key)
		}
	}
	if s.Rebuilding {
		v.Fault(&v.Unfinished, absent, "%s: %d writes had not arrived when time ran out", s.Name, absent)
		return
	}
	if s.LostPhones >= event.SafeCopies { // even a safe write may go, but it must be listed
		listed := min(absent, s.Missing)
		absent -= listed
		v.Forfeited += listed
	}
	v.Fault(&v.Lost, absent, "%s: %d writes are not in the export", s.Name, absent)
}

// compareBoot returns how many writes are owed and absent.
func (v *Verdict) compareBoot(s Site, c Claim) (absent int) {
	got := s.Export.Sums[c.Key]
	strays := s.Export.Strays[c.Key]
	owed := c.Local
	v.Written += c.Local
	v.Copied += c.Copied
	if c.Lost {
		owed = c.Safe
		if s.LostPhones < event.SafeCopies { // with more lost, a copied write may go, and no server can list it
			owed = max(owed, c.Held)
		}
		v.Rescued += max(0, got.Count+strays-c.Safe)
		v.Forfeited += max(0, c.Local-max(owed, got.Count+strays))
	}
	switch i := got.Count - c.From; {
	case i < 0 || i >= len(c.Digests) && c.Cut:
	case i >= len(c.Digests):
		v.Fault(&v.Altered, 1, "%s: boot %s has %d events, more than it wrote", s.Name, c.Key, got.Count)
	case c.Digests[i] != got.Digest:
		v.Fault(&v.Altered, 1, "%s: boot %s is exported with other contents", s.Name, c.Key)
	default:
		v.Matched += got.Count
		if c.Places == got.Places {
			v.Placed += got.Count
		} else if c.Places != 0 && got.Count == c.Local {
			v.Fault(&v.Reordered, 1, "%s: boot %s is exported at other positions than it was told", s.Name, c.Key)
		}
	}
	if got.Count >= owed {
		return 0
	}
	return max(1, owed-got.Count-strays)
}
