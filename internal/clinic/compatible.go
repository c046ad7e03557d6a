package clinic

import (
	"cmp"
	"slices"
	"strings"
	"time"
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
	warn := func(when bool, text string) {
		if when {
			warnings = append(warnings, text)
		}
	}
	mismatch := u.mismatch(patientGroup)
	warn(mismatch != "", mismatch)
	warn(u.Product != "" && !slices.Contains(products, u.Product),
		"This unit's product ("+u.Product+") is not known, so its group was checked as for red cells. Check its label.")
	warn(u.Fate == FateTransfused, "This unit is already recorded as given"+around(" to ", strings.Join(u.Patients, " and "), "")+".")
	warn(u.Fate == FateDiscarded, "This unit was discarded.")
	warn(u.Expires != 0 && now > u.Expires, "This unit has expired.")
	warn(u.UnreadExpires != "", "This unit's expiry ("+u.UnreadExpires+") was not understood, so it may have expired. Check its label.")
	warn(u.untimed, "A time in this unit's chart was not understood, so it may have been out of the cold store for too long.")
	warn(u.LongestOut > limits.Return.Milliseconds(),
		"This unit was out for over "+minutes(limits.Return)+" before it went back to stock.")
	warn(u.OutSince != 0 && now-u.OutSince > limits.Transfuse.Milliseconds(),
		"This unit has been out of the cold store for over "+minutes(limits.Transfuse)+".")
	return warnings
}

// ReceiptWarnings lists the reasons not to receive the unit. The products of one donation share its number, and a
// receipt of its plasma that replaced that of its red cells would have them checked as plasma.
func (u *Unit) ReceiptWarnings() []string {
	received := u.Contents()
	if received == "" {
		return []string{}
	}
	return []string{u.Key + " was received already, as " + received + ", and this would change that unit. " +
		"For another product of the same donation, give its product code."}
}

// Contents gives words such as "O- red cells".
func (u *Unit) Contents() string { return joined(" ", u.Group, spaced(u.Product)) }

// productOf reads a receipt's product. One that is listed may be in any case, with spaces or hyphens between its words.
func productOf(r *Record) string {
	written := cmp.Or(r.Field("product"), asWritten(r.get("product")))
	words := strings.Fields(strings.ReplaceAll(strings.ToLower(written), "-", " "))
	if name := strings.Join(words, "_"); slices.Contains(products, name) {
		return name
	}
	return written
}

// mismatch says why the unit's group may not suit the patient's, or nothing if it does.
func (u *Unit) mismatch(patientGroup string) string {
	unit, unitKnown := parseGroup(u.Group)
	patient, patientKnown := parseGroup(patientGroup)
	plasma := u.Product == "plasma" || u.Product == "platelets"
	cells, both := !plasma, u.Product == "whole_blood"
	switch {
	case !unitKnown:
		return "This unit's group is not recorded. Check its label."
	case !patientKnown && (both || cells && unit != group{negative: true} || plasma && unit.antigens != antigenA|antigenB):
		return "The patient's group is not known. Only O negative red cells and AB plasma suit everyone."
	case !patientKnown:
		return ""
	case cells && unit.antigens&^patient.antigens != 0, (plasma || both) && patient.antigens&^unit.antigens != 0:
		return "Not compatible: the unit is " + u.Group + " " + spaced(cmp.Or(u.Product, "red cells")) + " and the patient is " + patientGroup + "."
	case u.Product != "plasma" && !unit.negative && !patient.positive:
		return "RhD: the unit is " + u.Group + " and the patient is " + patientGroup + ". Give RhD negative if there is any."
	}
	return ""
}
