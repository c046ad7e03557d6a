package exposure

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/server/safety/shareplan"
)

// A Promise says that any so many of the counted phones bring back everything up to the last sync of the freshest
// among them.
type Promise struct {
	PhonesNeeded              int      `json:"phones_needed"` // zero while no promise holds
	PhonesNeededForEssentials int      `json:"phones_needed_for_essentials"`
	PhonesCounted             int      `json:"phones_counted"`
	CountedPhones             []string `json:"counted_phones"`
	// NeverFreshest is those of the counted phones that are sent less, keep only some charts, had no room for the
	// newest records, last synced before a gap was filled, or have yet to report the end of a sync.
	NeverFreshest []string `json:"never_freshest"`
	// SyncedBy is the oldest last sync among the others. Whichever is the freshest of a set, it has all from before then.
	SyncedBy time.Time `json:"synced_by,omitzero"`
	// PromisedUntil is set where phones have no room for all that closed while others were away. Later records need
	// more phones, or the right ones.
	PromisedUntil time.Time `json:"promised_until,omitzero"`
	// SmallestShift is the fewest phones that were heard in any four hours of the last day, once that is known.
	SmallestShift *int `json:"smallest_shift,omitempty"`

	scattered bool // it is what is left of some lost pages that takes so many phones
}

func (f Facts) promise(tally *shareplan.Tally) Promise {
	h := f.History
	none := Promise{CountedPhones: []string{}, NeverFreshest: []string{}, SmallestShift: f.SmallestShift}
	p := none
	if missing, writtenOff := h.MissingRecords(); missing > writtenOff || f.NoCustody {
		return p
	}
	var candidates []shareplan.Candidate
	heldEarlier := h.HeldEarlier()
	synced := map[string]time.Time{}
	unpaged := h.Runs.Apart().Minus(f.Pages.Spans()) // the promise leaves large bodies out, and needs only that they are named
	for _, phone := range f.Phones {
		owed := h.OverApart(phone.LastSync.Covered).Minus(unpaged.Intersect(phone.Index))
		c := shareplan.Candidate{Keeper: phone.Keeper, Name: phone.Name, Synced: owed}
		c.NeverFreshest = !phone.LastSync.Complete(h, phone.Whole, heldEarlier)
		candidates = append(candidates, c)
		synced[phone.Name] = time.UnixMilli(phone.LastSync.AsOf).Truncate(time.Second).UTC()
	}
	made := tally.Promise(candidates, f.AbsentBefore/1000, h.Roster.OpenedAt)
	p.PhonesNeeded = made.Needed
	p.PhonesNeededForEssentials = made.NeededForEssentials
	p.PhonesCounted = len(made.Counted)
	for _, c := range made.Counted {
		p.CountedPhones = append(p.CountedPhones, c.Name)
		if c.NeverFreshest {
			p.NeverFreshest = append(p.NeverFreshest, c.Name)
		} else if p.SyncedBy.IsZero() || synced[c.Name].Before(p.SyncedBy) {
			p.SyncedBy = synced[c.Name]
		}
	}
	slices.Sort(p.CountedPhones)
	slices.Sort(p.NeverFreshest)
	if needed := f.phonesForScattered(p.CountedPhones, tally); needed > p.PhonesCounted {
		return none
	} else if needed > p.PhonesNeeded {
		p.PhonesNeeded = needed
		p.PhonesNeededForEssentials = needed
		p.scattered = true
	} else {
		p.PhonesNeededForEssentials = max(p.PhonesNeededForEssentials, needed)
	}
	if made.Until != 0 {
		// Until is a stamp's time. Stamps can be ahead of the time that a sync's "as of" is stated in.
		ahead := f.Clock.Wall() - f.Clock.Present()
		if !f.Clock.Retimed.Last().Before(made.FirstShort.First()) {
			ahead += f.Clock.SetBack
		}
		p.PromisedUntil = time.UnixMilli(made.Until*1000 - ahead).Truncate(time.Second).UTC()
	}
	return p
}

// A promise that falls short by less than this is no news: every page is without its shares for a sync or two.
const shortfallWorthSaying = time.Hour

func (p Promise) warnings(now time.Time) []string {
	warnings := []string{}
	if p.SmallestShift != nil && p.PhonesNeeded > *p.SmallestShift {
		advice := "Give the phones larger budgets, or keep more of them on the site."
		if p.scattered {
			advice = "That is for the records that are left of some written-off pages, which few phones keep. Keep a USB copy too."
		}
		warnings = append(warnings, fmt.Sprintf("A rebuild needs %d phones, and the smallest shift has %d. %s", p.PhonesNeeded, *p.SmallestShift, advice))
	}
	if behind := now.Sub(p.PromisedUntil); !p.PromisedUntil.IsZero() && behind > shortfallWorthSaying {
		warnings = append(warnings, fmt.Sprintf("The phones have no room to keep readable all that was written while others were away. "+
			"The last %.0f hours may need more than %d phones, or those that have synced since.", behind.Hours(), p.PhonesNeeded))
	}
	return warnings
}

// writtenOffWarnings names no phone, since warnings go to headquarters.
func (f Facts) writtenOffWarnings() []string {
	if f.WrittenOff == 0 {
		return nil
	}
	return []string{fmt.Sprintf("Phones that are connected but written off, so that their copies do not count: %d. "+
		"Undo that under Phones, or with `lifeboat write-off phone --undo`.", f.WrittenOff)}
}
