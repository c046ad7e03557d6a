package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/rebuild/rollcall"
	"lifeboat/internal/model/silence"
)

// Shortfall is the one rule for Rebuilding and Gaps, at a server that has nothing more to fetch or file. It is empty where
// neither holds, and the roll call decides. It asks whether a phone with missing entries has only just dropped out, and so
// is likely to come back, only if that would settle it.
func Shortfall(h *history.History, awaitsStragglers func() bool) State {
	missing, writtenOff := h.MissingRecords()
	switch {
	case missing > writtenOff && awaitsStragglers():
		return Rebuilding
	case missing > writtenOff:
		return Gaps
	}
	if len(h.Unsent().Lost) > 0 {
		return Gaps
	}
	return ""
}

// Best is the state that a roll call allows, where nothing is known to be missing.
func Best(roll rollcall.Result) State {
	if roll.Whole() {
		return Whole
	}
	return CaughtUp
}

// Evidence is what a standing rests on, beside the history.
type Evidence struct {
	Roll           rollcall.Result
	Shortfall      State
	Voided         int      // how many entries that phones hold are void
	Review         []string // the exceptions for what revoked phones and servers wrote
	PicturesComing bool     // as in Pictures
	HeldBack       bool     // entries whose place in the order is not known are kept out of charts

	Silences []silence.Silence // as in Standing
}

// StandingOf weighs the evidence. All that the state does not vouch for is among the exceptions, in words.
func StandingOf(h *history.History, e Evidence) Standing {
	missing, writtenOff := h.MissingRecords()
	var unsent history.Unsent
	if e.Shortfall != Rebuilding {
		unsent = h.Unsent()
	}
	missing += unsent.Lost.Len() + unsent.WrittenOff.Len()
	writtenOff += unsent.WrittenOff.Len()
	st := Standing{
		State:   cmp.Or(e.Shortfall, Best(e.Roll)),
		Best:    Best(e.Roll),
		Missing: missing,
		Unheard: e.Roll.Unheard,
		AsOf:    time.UnixMilli(e.Roll.AsOf).UTC(),
		Stale:   e.Roll.Stale,
		Except:  append([]string{}, e.Roll.Except...),
	}
	st.Silences = e.Silences
	st.Pictures = PicturesOf(h, e.PicturesComing)
	slices.Sort(st.Unheard)
	st.BlindSpells = h.Roster.BlindSpells()
	for _, spell := range st.BlindSpells {
		st.Except = append(st.Except, fmt.Sprintf("any records up to %s that were only on %d phones which were given up unheard; "+
			"each chart that was in use then has a caution until it is checked", time.UnixMilli(spell.Until).UTC().Format(time.RFC3339), spell.Phones))
	}
	if writtenOff > 0 {
		st.Except = append(st.Except, fmt.Sprintf("%d missing entries, written off", writtenOff))
	}
	st.Except = append(st.Except, st.Pictures.exceptions()...)
	archived := h.Roster.OnceArchived().Intersect(h.Extent)
	if erased := archived.Len() - h.Ledger.CountHeld(archived); erased > 0 {
		st.Except = append(st.Except, fmt.Sprintf("%d missing entries that are in the mission's archive; the phones were told to erase them", erased))
	}
	if lacked := h.FormerGaps().Len(); lacked > 0 && st.State != Rebuilding {
		line := fmt.Sprintf("%d entries of a former site that are not here; import an export that has them", lacked)
		if h.Roster.DamagedBy(h.FormerGaps()) != 0 {
			line += ". One stands for whatever a damaged disk lost, and stays, since no file can show that it has all of that"
		}
		st.Except = append(st.Except, line)
	}
	if len(unsent.Awaited) > 0 {
		st.Except = append(st.Except, fmt.Sprintf("%d records that others name, and that have not arrived", unsent.Awaited.Len()))
	}
	if e.Voided > 0 {
		st.Except = append(st.Except, fmt.Sprintf("%d entries that a revoked server stamped after the last that was known of it", e.Voided))
	}
	st.Except = append(st.Except, e.Review...)
	st.Except = append(st.Except, unplaced(h, e.HeldBack)...)
	return st
}
