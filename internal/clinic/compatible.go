package clinic

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// Limits are a site's rules on how long blood may be out of the cold store.
type Limits struct {
	Return    time.Duration // it may go back to stock within this
	Transfuse time.Duration // it must be transfused within this
}

// DefaultLimits are the usual 30 minutes and 4 hours.
var DefaultLimits = Limits{Return: 30 * time.Minute, Transfuse: 4 * time.Hour}

// products are those whose rules are known. A unit of any other is checked as red cells.
var products = []string{"red_cells", "whole_blood", "plasma", "platelets"}

// Warnings lists the reasons not to give the unit, at a time in Unix milliseconds, to a patient of a blood group.
// They are advice: the record of a transfusion is always kept.
func (u *Unit) Warnings(patientGroup string, now int64, limits Limits) []string {
	warnings := []string{}
	if mismatch := u.mismatch(patientGroup); mismatch != "" {
		warnings = append(warnings, mismatch)
	}
	if u.Product != "" && !slices.Contains(products, u.Product) {
		warnings = append(warnings, "This unit's product ("+u.Product+") is not known, so its group was checked as for red cells. Check its label.")
	}
	return append(warnings, u.Cautions(now, limits)...)
}

// Cautions lists the reasons not to give the unit to anyone, and so not to take it from the cold store.
func (u *Unit) Cautions(now int64, limits Limits) []string {
	warnings := []string{}
	warn := func(when bool, text string) {
		if when {
			warnings = append(warnings, text)
		}
	}
	warn(u.used() != "", u.used())
	warn(len(u.MaybeUsed) > 0, "This may be the unit that was "+strings.Join(u.MaybeUsed, ", or ")+".")
	warn(u.Expires != 0 && now > u.Expires, "This unit has expired.")
	warn(u.UnreadExpires != "", "This unit's expiry ("+u.UnreadExpires+") was not understood, so it may have expired. Check its label.")
	warn(u.untimed, "A time in this unit's chart was not understood, so it may have been out of the cold store for too long.")
	warn(u.LongestOut > limits.Return.Milliseconds(),
		"This unit was out for over "+words.Minutes(limits.Return)+" before it went back to stock.")
	warn(u.Fate == FateOut && u.outFor(now) > limits.Transfuse, "This unit has been out of the cold store for over "+words.Minutes(limits.Transfuse)+".")
	return warnings
}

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

// ReturnWarnings lists the reasons not to put the unit back in stock.
func (u *Unit) ReturnWarnings(now int64, limits Limits) []string {
	warnings := u.Cautions(now, limits)
	if out := u.outFor(now); u.Fate == FateOut && out > limits.Return && out <= limits.Transfuse {
		warnings = append(warnings, "This unit has been out for over "+words.Minutes(limits.Return)+", so it should not go back to stock.")
	}
	return warnings
}

func (u *Unit) outFor(now int64) time.Duration {
	if u.OutSince == 0 {
		return 0
	}
	return time.Duration(now-u.OutSince) * time.Millisecond
}

// Available reports whether the unit is in stock, with no reason not to give it.
func (u *Unit) Available(now int64, limits Limits) bool {
	return u.Fate == FateInStock && len(u.Cautions(now, limits)) == 0
}

// Contents gives words such as "O- red cells".
func (u *Unit) Contents() string { return words.Joined(" ", u.Group, words.Spaced(u.Product)) }

// productOf reads a receipt's product. One that is listed may be in any case, with spaces or hyphens between its words.
func productOf(r *record.Record) string {
	written := cmp.Or(r.Field("product"), record.AsWritten(r.Get("product")))
	words := strings.Fields(strings.ReplaceAll(strings.ToLower(written), "-", " "))
	if name := strings.Join(words, "_"); slices.Contains(products, name) {
		return name
	}
	return written
}

// mismatch says why the unit's group may not suit the patient's, or nothing if it does.
func (u *Unit) mismatch(patientGroup string) string {
	switch {
	case words.IsUnknown(u.Group):
		return "This unit's group is not recorded. Check its label."
	case words.IsUnknown(patientGroup) && IsBloodGroup(u.Group) && !u.suitsEveryone():
		return "The patient's group is not known. Only O negative red cells and AB plasma suit everyone."
	}
	return u.clash(patientGroup)
}

func (u *Unit) suitsEveryone() bool {
	unit, known := parseGroup(u.Group)
	cells, plasma := u.carries()
	return known && (!cells || unit == group{negative: true}) && (!plasma || unit.antigens == antigenA|antigenB)
}

// clash says why the unit's group does not suit the patient's, or that one of them cannot be read. Of a group that was
// never given it says nothing.
func (u *Unit) clash(patientGroup string) string {
	unit, unitKnown := parseGroup(u.Group)
	patient, patientKnown := parseGroup(patientGroup)
	cells, plasma := u.carries()
	switch {
	case unreadGroup(u.Group):
		return "This unit's group (" + u.Group + ") was not understood, so it may not suit the patient."
	case unitKnown && unreadGroup(patientGroup) && !u.suitsEveryone():
		return "The patient's group (" + patientGroup + ") was not understood, so this unit may not suit them."
	case !unitKnown || !patientKnown:
		return ""
	case cells && unit.antigens&^patient.antigens != 0, plasma && patient.antigens&^unit.antigens != 0:
		return "Not compatible: the unit is " + u.Group + " " + words.Spaced(cmp.Or(u.Product, "red cells")) + " and the patient is " + patientGroup + "."
	case u.Product != "plasma" && !unit.negative && !patient.positive:
		return "RhD: the unit is " + u.Group + " and the patient is " + patientGroup + ". Give RhD negative if there is any."
	}
	return ""
}

// carries says whether the unit has red cells, plasma, or both.
func (u *Unit) carries() (cells, plasma bool) {
	onlyPlasma := u.Product == "plasma" || u.Product == "platelets"
	return !onlyPlasma, onlyPlasma || u.Product == "whole_blood"
}
