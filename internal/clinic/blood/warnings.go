package blood

import (
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic/words"
)

// A unit that has left the cold store may go back to stock, or be transfused, within these times.
const (
	returnWithin    = 30 * time.Minute
	transfuseWithin = 4 * time.Hour
)

const hasExpired = "This unit has expired."

// Warnings lists the reasons not to give the unit, at a time in Unix milliseconds, to a patient of a blood group.
// They are advice: the record of a transfusion is always kept.
func (u *Unit) Warnings(patientGroup string, now int64) []string {
	warnings := []string{}
	switch {
	case u.Unreceived: // which is among its cautions
	case words.IsUnknown(u.Group):
		warnings = append(warnings, "This unit's group is not recorded. Check its label.")
	case words.IsUnknown(patientGroup) && IsGroup(u.Group) && !suitsEveryone(u.Group, u.Product):
		warnings = append(warnings, "The patient's group is not known. Only O negative red cells and AB plasma suit everyone.")
	}
	for _, clash := range clashes(u.Group, u.Product, patientGroup) {
		warnings = append(warnings, clash.text)
	}
	switch {
	case strings.Contains(u.Product, eitherProduct):
		warnings = append(warnings, "This unit may be "+words.Spaced(u.Product)+". Check its label.")
	case u.Product != "" && !slices.Contains(products, u.Product):
		warnings = append(warnings, "This unit's product ("+u.Product+") is not known, so its group was checked as for red cells. Check its label.")
	}
	return append(warnings, u.Cautions(now)...)
}

// Cautions lists the reasons not to give the unit to anyone, and so not to take it from the cold store.
func (u *Unit) Cautions(now int64) []string {
	warnings := []string{}
	warn := func(when bool, text string) {
		if when {
			warnings = append(warnings, text)
		}
	}
	warn(u.used() != "", u.used())
	warn(u.Unreceived, "This unit was never received, so its group and expiry have not been checked. Check its number and product code.")
	warn(len(u.MaybeUsed) > 0, "This may be the unit that was "+strings.Join(u.MaybeUsed, ", or ")+".")
	warn(u.expiredAt(now), hasExpired)
	warn(u.UnreadExpires != "", "This unit's expiry ("+u.UnreadExpires+") was not understood, so it may have expired. Check its label.")
	warn(u.untimed, "A time in this unit's chart was not understood, so it may have been out of the cold store for too long.")
	warn(u.returnedLate(), "This unit was out for over "+words.Minutes(returnWithin)+" before it went back to stock.")
	warn(u.Fate == FateOut && u.outFor(now) > transfuseWithin, "This unit has been out of the cold store for over "+words.Minutes(transfuseWithin)+".")
	return warnings
}

// ReturnWarnings lists the reasons not to put the unit back in stock.
func (u *Unit) ReturnWarnings(now int64) []string {
	warnings := u.Cautions(now)
	if out := u.outFor(now); u.Fate == FateOut && out > returnWithin && out <= transfuseWithin {
		warnings = append(warnings, "This unit has been out for over "+words.Minutes(returnWithin)+", so it should not go back to stock.")
	}
	return warnings
}

// DiscardWarnings lists the reasons to look at the label again before discarding the unit.
func (u *Unit) DiscardWarnings() []string {
	switch {
	case u.Fate == FateTransfused:
		return []string{u.used() + " Discarding it marks their chart as given an unfit unit. If it was not given, correct the transfusion first."}
	case u.Fate == FateDiscarded:
		return []string{"This unit was discarded already."}
	case u.Unreceived:
		return []string{"This unit was never received. Check its number and product code."}
	}
	return []string{}
}

// Available reports whether the unit is in stock, with no reason not to give it.
func (u *Unit) Available(now int64) bool { return u.Fate == FateInStock && len(u.Cautions(now)) == 0 }

// used says that the unit was given or discarded, and is empty otherwise.
func (u *Unit) used() string {
	switch u.Fate {
	case FateTransfused:
		return "This unit is already recorded as given" + words.Around(" to ", strings.Join(u.Patients, " and "), "") + "."
	case FateDiscarded:
		return "This unit was discarded."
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
