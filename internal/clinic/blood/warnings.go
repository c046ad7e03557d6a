package blood

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// A unit that has left the cold store may go back to stock, or be transfused, within these times.
const (
	returnWithin    = 30 * time.Minute
	transfuseWithin = 4 * time.Hour
)

var hasExpired = phrase.Say("unit.expired")

// Warnings lists the reasons not to give the unit, at a time in Unix milliseconds, to a patient of a blood group.
// They are advice: the record of a transfusion is always kept.
func (u *Unit) Warnings(patientGroup string, now int64) []phrase.Phrase {
	warnings := []phrase.Phrase{}
	switch {
	case u.Unreceived: // which is among its cautions
	case words.IsUnknown(u.Group):
		warnings = append(warnings, phrase.Say("group.unitUnknown"))
	case words.IsUnknown(patientGroup) && IsGroup(u.Group) && !suitsEveryone(u.Group, u.Product):
		warnings = append(warnings, phrase.Say("group.patientUnknown"))
	}
	for _, clash := range clashes(u.Group, u.Product, patientGroup) {
		warnings = append(warnings, clash.text)
	}
	switch {
	case strings.Contains(u.Product, eitherProduct):
		warnings = append(warnings, phrase.Label("unit.eitherProduct", productInWords(u.Product)))
	case u.Product != "" && !slices.Contains(products, u.Product):
		warnings = append(warnings, phrase.Label("unit.unknownProduct", u.Product))
	}
	return append(warnings, u.Cautions(now)...)
}

// Cautions lists the reasons not to give the unit to anyone, and so not to take it from the cold store.
func (u *Unit) Cautions(now int64) []phrase.Phrase {
	return phrase.Said(
		u.used(),
		phrase.When(u.Unreceived, phrase.Say("unit.unchecked")),
		phrase.Label("unit.maybeUsed", phrase.List(phrase.Say("commaOr"), u.MaybeUsed)),
		phrase.When(u.expiredAt(now), hasExpired),
		phrase.Label("unit.expiryUnread", u.UnreadExpires),
		phrase.When(u.untimed, phrase.Say("unit.untimed")),
		phrase.When(u.returnedLate(), phrase.Say("unit.returnedLate", "minutes", returnWithin.Minutes())),
		phrase.When(u.Fate == FateOut && u.outFor(now) > transfuseWithin, phrase.Say("unit.outTooLong", "hours", transfuseWithin.Hours())),
	)
}

// ReturnWarnings lists the reasons not to put the unit back in stock.
func (u *Unit) ReturnWarnings(now int64) []phrase.Phrase {
	warnings := u.Cautions(now)
	if out := u.outFor(now); u.Fate == FateOut && out > returnWithin && out <= transfuseWithin {
		warnings = append(warnings, phrase.Say("unit.notBack", "minutes", returnWithin.Minutes()))
	}
	return warnings
}

// DiscardWarnings lists the reasons to look at the label again before discarding the unit.
func (u *Unit) DiscardWarnings() []phrase.Phrase {
	switch {
	case u.Fate == FateTransfused:
		return []phrase.Phrase{u.used() + " " + phrase.Say("unit.discardGiven")}
	case u.Fate == FateDiscarded:
		return []phrase.Phrase{phrase.Say("unit.discardedAlready")}
	case u.Unreceived:
		return []phrase.Phrase{phrase.Say("unit.neverReceived")}
	}
	return []phrase.Phrase{}
}

// Available reports whether the unit is in the cold store, with no reason not to give it.
func (u *Unit) Available(now int64) bool { return u.Fate == FateInStock && now <= u.FitUntil() }

// FitUntil is the last moment at which the unit has no cautions, or -1. A stored list goes by it as time passes.
func (u *Unit) FitUntil() int64 {
	for _, end := range slices.Sorted(slices.Values([]int64{-1, u.Expires, u.OutSince + transfuseWithin.Milliseconds()})) {
		if len(u.Cautions(end+1)) > 0 {
			return end
		}
	}
	return math.MaxInt64
}

// used says that the unit was given or discarded, and is empty otherwise.
func (u *Unit) used() phrase.Phrase {
	switch u.Fate {
	case FateTransfused:
		return cmp.Or(phrase.Label("unit.givenTo", phrase.List(phrase.And, u.Patients)), phrase.Say("unit.given"))
	case FateDiscarded:
		return phrase.Say("unit.discarded")
	}
	return ""
}

func (u *Unit) expiredAt(now int64) bool { return u.Expires != 0 && now > u.Expires }

func (u *Unit) returnedLate() bool { return u.LongestOut > returnWithin.Milliseconds() }

func (u *Unit) outFor(now int64) time.Duration {
	if u.OutSince == 0 {
		return 0
	}
	return time.Duration(now-u.OutSince) * time.Millisecond
}
