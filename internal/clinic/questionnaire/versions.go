package questionnaire

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/siteforms"
)

// everyVersion gives the shipped forms, and then the site's from the oldest.
func everyVersion(shelf siteforms.Shelf) []Questionnaire { return afterShipped(shelf.Versions()) }

func afterShipped(versions []siteforms.Version) []Questionnaire {
	all := slices.Clone(Shipped())
	for _, stored := range versions {
		var form Questionnaire
		if json.Unmarshal(stored.JSON, &form) == nil {
			all = append(all, form)
		}
	}
	return all
}

// InForce gives the latest version of each of a site's forms, with those that are retired. Its own replace shipped ones of the same id.
func InForce(shelf siteforms.Shelf) (forms []Questionnaire) {
	replaced := func(v siteforms.Version) bool { return v.Number != shelf.InForce(v.ID) }
	for _, form := range afterShipped(slices.DeleteFunc(shelf.Versions(), replaced)) {
		if i := indexOf(forms, form.ID); i >= 0 {
			forms[i] = form
		} else {
			forms = append(forms, form)
		}
	}
	return forms
}

func indexOf(forms []Questionnaire, id string) int {
	return slices.IndexFunc(forms, func(form Questionnaire) bool { return form.ID == id })
}

// A Revision is what loading some forms would change. One that is the same as the form in force costs nothing.
type Revision struct {
	// InForce is recorded after the Settings. If no form seems to change, it says so of each, since another server may have changed them.
	InForce  []roster.Setting
	Changed  []Questionnaire // each with the version that it is given
	Settings []roster.Setting
}

// Revise adds some forms to a site's, or replaces those with the same ids. It takes all of them or none.
func Revise(shelf siteforms.Shelf, forms []Questionnaire) (Revision, error) {
	var revision Revision
	present, earlier := InForce(shelf), everyVersion(shelf)
	needed := 0
	for _, form := range forms {
		var old Questionnaire
		if i := indexOf(present, form.ID); i >= 0 {
			old = present[i]
		}
		sameQuestions := asksTheSame(old, form)
		if sameQuestions && old.Status == form.Status {
			continue
		}
		if form.Version = freeVersion(form, earlier); sameQuestions {
			form.Version = old.Version
		}
		text, _ := json.Marshal(form) // it has only strings, booleans and finite numbers
		setting, err := siteforms.Version{ID: form.ID, Number: shelf.Last(form.ID) + 1, JSON: text}.Setting()
		if err != nil {
			return Revision{}, err
		}
		if !sameQuestions || form.Status != Retired { // a site with no room can still withdraw a form
			needed += len(setting.Value)
		}
		revision.Changed, revision.Settings = append(revision.Changed, form), append(revision.Settings, setting)
		revision.InForce = append(revision.InForce, siteforms.PutInForce(form.ID, shelf.Last(form.ID)+1))
	}
	if len(revision.Changed) == 0 {
		for _, form := range forms {
			revision.InForce = append(revision.InForce, siteforms.PutInForce(form.ID, shelf.InForce(form.ID)))
		}
	}
	if left := max(siteforms.Budget-shelf.Size(), 0); needed > left {
		return Revision{}, fmt.Errorf("these forms take %d bytes, and the site has %d left of the %d that all versions of its forms may take", needed, left, siteforms.Budget)
	}
	return revision, nil
}

func asksTheSame(a, b Questionnaire) bool {
	a.Version, a.Status = b.Version, b.Status
	first, _ := json.Marshal(a)
	second, _ := json.Marshal(b)
	return bytes.Equal(first, second)
}

// freeVersion is the form's own unless an earlier one had that, as it has when staff edit a saved file. It is then the next number.
func freeVersion(form Questionnaire, earlier []Questionnaire) string {
	highest, taken := 0, form.Version == ""
	for _, old := range earlier {
		if old.ID == form.ID {
			number, _ := strconv.ParseInt(old.Version, 10, 32)
			highest, taken = max(highest, int(number)), taken || old.Version == form.Version
		}
	}
	if taken {
		return strconv.Itoa(highest + 1)
	}
	return form.Version
}
