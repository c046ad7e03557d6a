package app

import (
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
)

const (
	colleaguesUnheard = "There is no server and no other phone has answered, so this phone cannot tell whether a colleague has given this dose. Ask before you give it."
	mayHaveGiven      = "A colleague may have given this dose. Ask before you give it."
	dosesNotGathered  = "Records are still being gathered, so a colleague may have given this dose. Ask before you give it."
)

// doubtOfDoses says whether a colleague may have recorded a dose on a chart without this phone's knowing.
func (a *App) doubtOfDoses(chains []event.Entity) record.Doubt {
	engine := a.host.Status()
	gathering := func(chain event.Entity) bool {
		standing, _ := a.judge(chain, engine)
		return standing == rebuilding
	}
	if !serving(engine) {
		return record.Doubt{Offline: !a.blindSpotOf(chains, engine).none()}
	}
	return record.Doubt{Rebuilding: slices.ContainsFunc(chains, gathering)}
}

// doubtsOfColleagues has staff ask before they give a dose that may have been given already.
func (c *check) doubtsOfColleagues(w event.Write, who clinic.Summary) []string {
	draft := record.NewRecord(&event.Entry{Event: event.Event{Kind: w.Kind, Body: w.Body}})
	engine, answered := c.host.Status(), c.askHub(who.Chains)
	switch doubt := c.doubtOfDoses(who.Chains); {
	case draft.Kind != record.KindDose || !drugs.Given(draft) || !engine.Enrolled:
	case !serving(engine) && !answered:
		return []string{colleaguesUnheard}
	case doubt.Offline:
		b := c.blindSpotOf(who.Chains, engine)
		return []string{words.Joined(" ", b.partial, c.nameUnheard(b.unheard), mayHaveGiven)}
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
