package app

import (
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/live"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/silence"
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
	doubt := record.Doubt{Silences: a.silences(engine), Now: a.siteNow()}
	gathering := func(chain event.Entity) bool {
		standing, _ := a.judge(chain, engine)
		return standing == rebuilding || standing == checking || a.files().Behind(chain)
	}
	if serving(engine) {
		// The list of a server that was rebuilding says nothing of silences.
		doubt.Rebuilding = a.assurance(engine).Term != engine.Term || slices.ContainsFunc(chains, gathering)
	} else {
		doubt.Offline = !a.blindSpotOf(chains, engine).none()
	}
	return doubt
}

// drugsOnLine gives what a line of the board may say is due. While the phone catches up, a line may lack a dose that its chart has.
func (a *App) drugsOnLine(s clinic.Summary) drugs.Brief {
	doubt := a.doubtOfDoses(s.Chains)
	unfolded := func(chain event.Entity) bool { return a.board.stale[chain] }
	doubt.Rebuilding = doubt.Rebuilding || a.behind.folding && slices.ContainsFunc(s.Chains, unfolded)
	return s.Doubted(doubt)
}

// silences is the last server's word on who may hold doses, and the visitors who have long been gone in this outage.
// It leaves out this phone, and those that a hub has heard since.
func (a *App) silences(engine phone.Status) []silence.Silence {
	var visitors []silence.Silence
	if !serving(engine) {
		visitors = slices.DeleteFunc(a.openers(), func(s silence.Silence) bool { return !longGone(s) })
	}
	return slices.DeleteFunc(slices.Concat(a.assurance(engine).Silences, visitors), func(s silence.Silence) (heard bool) {
		if s.Phone == 0 {
			return false
		}
		a.host.Do(func(p *phone.Phone, now clock.Now) {
			member, _ := p.Roster().Member(s.Phone)
			word, ok := p.Mesh().ViewAt(now).Heard(s.Phone)
			heard = !member.Copied && (s.Phone == engine.Self.Phone || !serving(engine) && ok && word.Ago <= live.InTouchFor)
		})
		return heard
	})
}

// doubtsOfColleagues has staff ask before they give a dose that may have been given already.
func (c *check) doubtsOfColleagues(w event.Write, who clinic.Summary) []phrase.Phrase {
	draft := record.Draft(w.Kind, w.Body)
	engine, answered := c.host.Status(), c.askHub(who.Chains)
	switch doubt := c.doubtOfDoses(who.Chains); {
	case couldHarm(draft) && record.AwaitsReview(who.Chains, doubt.Silences...):
		return []phrase.Phrase{phrase.Say("lacks.held")}
	case draft.Kind != record.KindDose || !drugs.Given(draft) || !engine.Enrolled:
	case !serving(engine) && !answered:
		return []phrase.Phrase{colleaguesUnheard}
	case doubt.Offline:
		b := c.blindSpotOf(who.Chains, engine)
		return []phrase.Phrase{phrase.Join(" ", b.partial, c.nameUnheard(b.unheard), mayHaveGiven)}
	case doubt.Rebuilding:
		c.renewList(engine)
		return []phrase.Phrase{dosesNotGathered}
	case len(doubt.Silences) > 0 && c.mayBeOnUnheardPhone(draft, who.Key, doubt):
		return []phrase.Phrase{phoneUnheard + " " + mayHaveGiven}
	default:
		return phrase.Said(c.callRoll(who, engine))
	}
	return nil
}

// couldHarm reports whether a draft is of care that an unseen allergy or dose would make unsafe.
func couldHarm(draft *record.Record) bool {
	return draft.Kind == record.KindDose && drugs.Given(draft) || draft.Kind == record.KindOrder && !draft.Stops()
}

// renewList has a check wait for the server's list, if the phone's is too old to vouch for a dose.
func (c *check) renewList(engine phone.Status) {
	if !c.listed.fresh() && !c.rebuilding(engine) {
		c.takeList()
		c.askForList(time.Second)
		c.waiting = true
	}
}

// mayBeOnUnheardPhone reports whether a dose's order, or another of its drug, is in doubt until a silent phone is heard.
// If there is no such order, it reports whether that phone could have given the drug without one.
func (a *App) mayBeOnUnheardPhone(dose *record.Record, patient string, doubt record.Doubt) bool {
	table, err := a.drugTable()
	if err != nil {
		return true
	}
	p, _ := a.site().Patient(patient) // reading the chart cache cannot fail
	doubt = p.Narrowed(doubt)
	orders := slices.DeleteFunc(slices.Clone(p.Orders), func(o drugs.Order) bool {
		return !o.Open() || o.ID != drugs.OrderOf(dose) && !table.Finds(o.Drug, dose.Field("drug"))
	})
	if len(orders) == 0 {
		return drugs.MayBeUnordered(p.Timeline, doubt)
	}
	return slices.ContainsFunc(orders, func(o drugs.Order) bool { return o.MayBeOnUnheardPhone(doubt) })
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
