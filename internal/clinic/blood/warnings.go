package blood

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// A unit that has left the cold store may go back to stock, or be transfused, within these times.
const (
	returnWithin    = 30 * time.Minute
	transfuseWithin = 4 * time.Hour
)

var hasExpired = phrase.Say("unit.expired")

// CheckGiving lists the reasons not to give the unit, at a time in Unix milliseconds, to a patient of a blood group.
func (u *Unit) CheckGiving(patientGroup string, now int64) finding.List {
	var found finding.List
	switch {
	case u.Unreceived: // which is among its cautions
	case words.IsUnknown(u.Group):
		found = append(found, finding.Question(phrase.Say("group.unitUnknown")))
	case words.IsUnknown(patientGroup) && IsGroup(u.Group) && !suitsEveryone(u.Group, u.Product):
		found = append(found, finding.Danger(phrase.Say("group.patientUnknown")))
	}
	for _, clash := range clashes(u.Group, u.Product, patientGroup) {
		found = append(found, finding.Danger(clash.text))
	}
	switch {
	case strings.Contains(u.Product, eitherProduct):
		found = append(found, finding.Question(phrase.Label("unit.eitherProduct", productInWords(u.Product))))
	case u.Product != "" && !slices.Contains(products, u.Product):
		found = append(found, finding.Question(phrase.Label("unit.unknownProduct", u.Product)))
	}
	return finding.Of(append(found, u.checkFitness(now)...)...)
}

// checkFitness lists the reasons not to give the unit to anyone, and so not to take it from the cold store.
func (u *Unit) checkFitness(now int64) finding.List {
	return finding.Of(
		finding.Danger(u.used()),
		finding.Question(phrase.When(u.Unreceived, phrase.Say("unit.unchecked"))),
		finding.Danger(phrase.Label("unit.maybeUsed", phrase.List(phrase.Say("commaOr"), u.MaybeUsed))),
		finding.Danger(phrase.When(u.expiredAt(now), hasExpired)),
		finding.Question(phrase.Label("unit.expiryUnread", u.UnreadExpires)),
		finding.Question(phrase.When(u.untimed, phrase.Say("unit.untimed"))),
		finding.Danger(phrase.When(u.returnedLate(), phrase.Say("unit.returnedLate", "minutes", returnWithin.Minutes()))),
		finding.Danger(phrase.When(u.Fate == FateOut && u.outFor(now) > transfuseWithin, phrase.Say("unit.outTooLong", "hours", transfuseWithin.Hours()))),
	)
}

// Cautions gives those reasons in words, for a list of units.
func (u *Unit) Cautions(now int64) []phrase.Phrase { return u.checkFitness(now).Texts() }

// CheckMovement lists the reasons not to record a handover, a return or a discard of the unit.
func (u *Unit) CheckMovement(kind string, now int64) finding.List {
	if kind == record.KindBloodDiscard {
		return finding.Questions(u.doubtOfDiscard())
	}
	out := u.outFor(now)
	tooWarm := kind == record.KindBloodReturn && u.Fate == FateOut && out > returnWithin && out <= transfuseWithin
	return finding.Of(append(u.checkFitness(now), finding.Danger(phrase.When(tooWarm, phrase.Say("unit.notBack", "minutes", returnWithin.Minutes()))))...)
}

// doubtOfDiscard gives any reason to look at the label again before discarding the unit.
func (u *Unit) doubtOfDiscard() phrase.Phrase {
	switch {
	case u.Fate == FateTransfused:
		return u.used() + " " + phrase.Say("unit.discardGiven")
	case u.Fate == FateDiscarded:
		return phrase.Say("unit.discardedAlready")
	case u.Unreceived:
		return phrase.Say("unit.neverReceived")
	}
	return ""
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
