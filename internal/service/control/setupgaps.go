package control

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/surge"
	"lifeboat/internal/format/roster"
)

// A SetUp is the tables that a site's forms check by, and the wards that have phones.
type SetUp struct {
	Drugs, Classes, Beds string
	Wards                []string
}

// SetUpOf reads those from a roster.
func SetUpOf(r *roster.Roster) SetUp {
	return SetUp{
		Drugs: r.Setting(roster.SettingDrugs), Classes: r.Setting(roster.SettingDrugClasses), Beds: r.Setting(roster.SettingBeds),
		Wards: roster.Wards(slices.Values(r.Members())),
	}
}

// Gaps says what the forms cannot check until one of the tables is completed. Only an operator can do that, so the
// forms do not say it to staff.
func (s SetUp) Gaps(setting string) (gaps []string) {
	if setting == roster.SettingBeds {
		beds, _ := surge.ParseBeds(s.Beds) // it was checked when it was set
		unlisted := slices.DeleteFunc(slices.Clone(s.Wards), func(ward string) bool {
			_, listed := beds.Find(ward)
			return listed
		})
		if len(beds) == 0 && len(unlisted) > 0 {
			gaps = append(gaps, "No beds are listed, so staff must type them, and none is counted as free.")
		} else if len(unlisted) > 0 {
			gaps = append(gaps, "These wards have phones, and no beds listed: "+strings.Join(unlisted, ", ")+".")
		}
		return gaps
	}
	table, err := drugs.ParseTable(s.Drugs, s.Classes)
	if setting != roster.SettingDrugs || err != nil {
		return nil
	}
	if !table.HasMaximums() {
		gaps = append(gaps, "The site has set no maximum dose. Forms ask only about amounts far above the usual, "+
			"by a formulary that a language model wrote and no clinician has reviewed.")
	}
	if unclassed := table.Unclassed(); len(unclassed) > 0 {
		gaps = append(gaps, "These drugs are in no class, so staff are asked to check allergies against them by hand: "+
			strings.Join(unclassed, ", ")+". Add each to the classes of drug.")
	}
	return gaps
}
