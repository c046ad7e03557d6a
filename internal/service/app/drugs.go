package app

import (
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

const (
	colleaguesUnheard = "There is no server, so this phone cannot tell whether a colleague has given this dose. Ask before you give it."
	dosesNotGathered  = "Records are still being gathered, so a colleague may have given this dose. Ask before you give it."
)

// doubtOfDoses says whether a colleague may have recorded a dose on a chart without this phone's knowing.
func (a *App) doubtOfDoses(chains []event.Entity) record.Doubt {
	engine := a.host.Status()
	gathering := func(chain event.Entity) bool {
		standing, _ := a.judge(chain, engine)
		return standing == rebuilding
	}
	return record.Doubt{Offline: !serving(engine), Rebuilding: serving(engine) && slices.ContainsFunc(chains, gathering)}
}

// doubtsOfColleagues has staff ask before they give a dose that may have been given already.
func (c *check) doubtsOfColleagues(w event.Write, who clinic.Summary) []string {
	draft := record.NewRecord(&event.Entry{Event: event.Event{Kind: w.Kind, Body: w.Body}})
	switch doubt := c.doubtOfDoses(who.Chains); {
	case draft.Kind != record.KindDose || !drugs.Given(draft) || !c.host.Status().Enrolled:
	case doubt.Offline:
		return []string{colleaguesUnheard}
	case doubt.Rebuilding:
		return []string{dosesNotGathered}
	}
	return nil
}

func (a *App) drugTable() (*drugs.Table, error) {
	site := a.site()
	return drugs.ParseTable(site.Drugs, site.DrugClasses)
}

// drugNames gives the names that a form offers.
func (a *App) drugNames(struct{}) ([]string, error) {
	table, err := a.drugTable()
	if err != nil {
		return nil, err
	}
	return table.Names, nil
}

// A typedDrug is what has been filled in so far on an order's form, or a dose's.
type typedDrug struct {
	Drug      string          `json:"drug"`
	Route     string          `json:"route"`
	Allergies []drugs.Allergy `json:"allergies"` // the patient's
}

// drugCoverage says what Record will check of a drug, and what it cannot.
func (a *App) drugCoverage(typed typedDrug) ([]string, error) {
	table, err := a.drugTable()
	if err != nil {
		return nil, err
	}
	return table.Coverage(typed.Drug, typed.Route, typed.Allergies), nil
}
