package app

import (
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

var (
	colleaguesUnheard = phrase.Say("warning.colleaguesUnheard")
	mayHaveGiven      = phrase.Say("warning.mayHaveGiven")
	phoneUnheard      = phrase.Say("warning.phoneUnheard")
	dosesNotGathered  = phrase.Say("warning.dosesNotGathered")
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
	// Until this server's list has come, nothing says whether it has heard every phone.
	assured := a.assurance(engine)
	awaitsList := assured.Term != 0 && assured.Term != engine.Term
	return record.Doubt{Rebuilding: awaitsList || slices.ContainsFunc(chains, gathering), UnheardBefore: assured.UnheardBefore}
}

// doubtsOfColleagues has staff ask before they give a dose that may have been given already.
func (c *check) doubtsOfColleagues(w event.Write, who clinic.Summary) []phrase.Phrase {
	draft := record.Draft(w.Kind, w.Body)
	engine, answered := c.host.Status(), c.askHub(who.Chains)
	switch doubt := c.doubtOfDoses(who.Chains); {
	case draft.Kind != record.KindDose || !drugs.Given(draft) || !engine.Enrolled:
	case !serving(engine) && !answered:
		return []phrase.Phrase{colleaguesUnheard}
	case doubt.Offline:
		b := c.blindSpotOf(who.Chains, engine)
		return []phrase.Phrase{phrase.Join(" ", b.partial, c.nameUnheard(b.unheard), mayHaveGiven)}
	case doubt.Rebuilding:
		return []phrase.Phrase{dosesNotGathered}
	case doubt.UnheardBefore != 0 && c.mayBeOnUnheardPhone(draft, who.Key, doubt):
		return []phrase.Phrase{phoneUnheard + " " + mayHaveGiven}
	}
	return nil
}

// mayBeOnUnheardPhone reports whether a dose's order, or another of its drug, is in doubt since the last outage.
func (a *App) mayBeOnUnheardPhone(dose *record.Record, patient string, doubt record.Doubt) bool {
	table, err := a.drugTable()
	if err != nil {
		return true
	}
	p, _ := a.site().Patient(patient) // reading the chart cache cannot fail
	return slices.ContainsFunc(p.Orders, func(o drugs.Order) bool {
		return o.MayBeOnUnheardPhone(doubt) && (o.ID == drugs.OrderOf(dose) || table.Finds(o.Drug, dose.Field("drug")))
	})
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
func (a *App) drugCoverage(typed typedDrug) ([]phrase.Phrase, error) {
	table, err := a.drugTable()
	if err != nil {
		return nil, err
	}
	return table.Coverage(typed.Drug, typed.Route, typed.Allergies), nil
}
