package record

import (
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// AlertUnchecked is the caution on a chart that was in use in a blind spell. Nothing says what it lacks, if anything, so only
// somebody who goes through it at the bedside can end the doubt. They record that by acknowledging the alert.
const AlertUnchecked = "unchecked"

// RaiseUnchecked raises that for the last of the site's blind spells in which the chart was in use, with a sentence
// that takes the spell's end.
func (in *Inbox) RaiseUnchecked(inUse func(roster.BlindSpell) bool, say func(until phrase.Phrase) phrase.Phrase) {
	for _, spell := range slices.Backward(in.Site.BlindSpells) {
		if !inUse(spell) {
			continue
		}
		id := fmt.Sprintf("%s:%016x", AlertUnchecked, uint64(spell.Before))
		alert := Alert{ID: id, Kind: AlertUnchecked, Entity: in.Entity, Time: spell.Until, Events: []event.ID{}}
		for acked := range in.Acked { // a check after a later spell covers this one, and outlasts the caution that prompted it
			alert.Acknowledged = alert.Acknowledged || strings.HasPrefix(acked, AlertUnchecked+":") && acked >= id
		}
		in.Add(alert, func() phrase.Phrase { return say(in.Site.Clock(spell.Until)) })
		return
	}
}

// UncheckedUntil is the end of the blind spell that some alerts give an open caution for, or zero.
func UncheckedUntil(alerts []Alert) int64 {
	for _, a := range alerts {
		if a.Kind == AlertUnchecked && !a.Acknowledged {
			return a.Time
		}
	}
	return 0
}

// KnownBefore reports whether a record had been stamped when a blind spell began. If not, it may be from the spell or later.
func (r *Record) KnownBefore(spell roster.BlindSpell) bool {
	return r.Position.Seq != 0 && r.Position.Term < spell.Before
}

// WrittenBy reports whether a record had been written when a blind spell ended.
func (r *Record) WrittenBy(spell roster.BlindSpell) bool {
	return r.KnownBefore(spell) || r.Written() <= spell.Until
}
