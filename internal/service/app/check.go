package app

import (
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/service/app/chartcache"
)

const (
	// patience is how long a check waits for what it lacks, before it says that it lacks it.
	patience  = 3 * time.Second
	lookAgain = 50 * time.Millisecond
	// A check that waits only for its relay's word is still tried this often, since a silence may be noticed meanwhile.
	tryAgain = 400 * time.Millisecond
	// longestLook is the most that one try counts for. While the phone stands still no answer can reach it, so that is no silence.
	longestLook = 500 * time.Millisecond
)

var (
	partOfUnit  = phrase.Say("lacks.partOfUnit")
	notAllRead  = phrase.Say("lacks.notAllRead")
	notYetHeard = phrase.Say("lacks.notYetHeard")
	notGathered = phrase.Say("lacks.rebuilding")
)

// A check weighs what staff are about to do. It first reads what the phone has received, and asks its relay for the rest.
type check struct {
	*App
	began   time.Time
	charts  []event.Entity // those that are in doubt
	unread  bool           // there was no time to read all that could bear on them
	waiting bool           // its next try may know more

	confirmation confirmation
	awaitsRelay  bool // it cannot end before that has got further, unless some doubt arises
}

// checked tries a check until it lacks nothing that is on its way, or its patience is gone.
func checked[In, Out any](a *App, try func(*check, In) (Out, error)) func(In) (Out, error) {
	return func(in In) (out Out, err error) {
		c := &check{App: a, began: time.Now()}
		var waited time.Duration
		for looked := c.began; ; {
			err = c.once(func() (err error) {
				out, err = try(c, in)
				return err
			})
			waited += min(time.Since(looked), longestLook)
			looked = time.Now()
			if err != nil || !c.waiting || waited >= patience {
				return out, err
			}
			switch {
			case c.unread:
				time.Sleep(time.Millisecond) // for the engine
			case c.awaitsRelay:
				c.awaitRelay(min(tryAgain, patience-waited))
			default:
				time.Sleep(lookAgain)
			}
		}
	}
}

func (c *check) once(try func() error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.host == nil {
		return errNotJoined
	}
	c.unread = !c.chartsErased && c.fileFor(time.Now().Add(stint), slices.Concat(c.open.entities, c.charts))
	c.filePosts()
	c.waiting, c.awaitsRelay = false, false
	return try()
}

// consult asks the server for a chart that is in doubt, and reports whether it has answered. With no server it asks a hub.
func (c *check) consult(entity event.Entity) (answered bool) {
	engine := c.host.Status()
	if !slices.Contains(c.charts, entity) {
		c.charts = append(c.charts, entity)
		c.waiting = c.waiting || c.pace.unread > 0
	}
	if !serving(engine) {
		c.waiting = c.seek(entity) || c.waiting
		return false
	}
	said := c.answers[entity]
	answered = said != nil && !said.heard.Before(c.began) || c.ask(entity, engine, time.Since(c.began)+time.Millisecond)
	c.waiting = c.waiting || !answered
	return answered
}

func (c *check) doubtsOfUnread() []phrase.Phrase {
	if !c.unread {
		return nil
	}
	c.waiting = true
	return []phrase.Phrase{notAllRead}
}

// doubtsOfPatient says so if the chart that a form is checked against may lack what the server has.
func (c *check) doubtsOfPatient(who clinic.Summary) (doubts []phrase.Phrase) {
	engine := c.host.Status()
	var partial, unheard bool
	for _, entity := range who.Chains {
		standing, named := c.judge(entity, engine)
		lacks := c.partial(entity, named) || slices.ContainsFunc(c.files().ToFold(entity), mayHideAllergy)
		if lacks || standing == checking || !named && c.mayHavePast(entity, engine) {
			answered := c.consult(entity)
			partial = partial || lacks
			unheard = unheard || standing == checking && !answered
		}
	}
	switch {
	case partial:
		return []phrase.Phrase{partOfChart}
	case unheard:
		return []phrase.Phrase{notYetHeard}
	case slices.ContainsFunc(who.Chains, c.beingGathered):
		return []phrase.Phrase{notGathered}
	case slices.ContainsFunc(who.Alerts, isOpenCutReferral):
		return []phrase.Phrase{phrase.Say("lacks.cutReferral")}
	case slices.ContainsFunc(who.Chains, c.mayOwnGap):
		return []phrase.Phrase{phrase.Say("lacks.gaps")}
	}
	return append(c.doubtsOfBlindSpell(who.Alerts), c.doubtsOfLostInReview(who.Chains)...)
}

// mayOwnGap reports whether a server has said that a record which is missing, and is not written off, could be a chart's.
// It asks again, since that record may have been found.
func (c *check) mayOwnGap(entity event.Entity) bool {
	sought := len(c.files().Sought(entity)) > 0
	if sought {
		c.consult(entity)
	}
	return sought
}

// doubtsOfBlindSpell repeats a chart's caution that records may have been lost with no trace, until somebody has checked it.
func (c *check) doubtsOfBlindSpell(alerts []record.Alert) []phrase.Phrase {
	if until := record.UncheckedUntil(alerts); until != 0 {
		return []phrase.Phrase{phrase.Say("lacks.unchecked", "time", record.Site(c.site()).Clock(until))}
	}
	return nil
}

// doubtsOfLostInReview repeats a chart's caution that records which awaited review are lost, if they are known to be its own.
func (c *check) doubtsOfLostInReview(chains []event.Entity) []phrase.Phrase {
	at := clinic.LostInReview(chains, nil, c.assurance(c.host.Status()).Silences)
	return phrase.Said(record.Site(c.site()).SayLostInReview(at))
}

func isOpenCutReferral(a record.Alert) bool {
	return a.Kind == record.AlertCutReferral && !a.Acknowledged
}

// beingGathered reports whether a rebuild may yet bring records of a chart. It asks the server, which may have all of this one.
func (c *check) beingGathered(entity event.Entity) bool {
	standing, _ := c.judge(entity, c.host.Status())
	if standing == rebuilding {
		c.consult(entity)
	}
	return standing == rebuilding
}

func mayHideAllergy(e event.Entry) bool {
	return e.Body == nil && record.BearsOnAllergies(record.KindOf(e.Kind))
}

// doubtsOfUnit says so if the phone cannot tell whether a unit has been used.
func (c *check) doubtsOfUnit(key string) []phrase.Phrase {
	u, _ := c.site().Blood().Unit(key) // reading the chart cache cannot fail
	used := u.Fate == blood.FateTransfused || u.Fate == blood.FateDiscarded
	if !used && (c.lacksUnit(key, c.files().Card(unit(key)).Met) || c.hubIsLate() || c.apart()) {
		return []phrase.Phrase{partOfUnit}
	}
	chains := append([]event.Entity{unit(key)}, u.Chains...)
	if !used && (clinic.AwaitsReview(chains, c.silences(c.host.Status())...) || slices.ContainsFunc(chains, c.mayOwnGap)) {
		return []phrase.Phrase{partOfUnit}
	}
	return append(c.doubtsOfBlindSpell(u.Alerts), c.doubtsOfLostInReview(chains)...)
}

// lacksUnit reports whether the server may have records of a donation that the phone has not. Unless the bag has been
// met, that goes for any label.
func (c *check) lacksUnit(key string, met bool) bool {
	engine := c.host.Status()
	files := c.files()
	list, _ := files.List()
	standing, named := c.judge(unit(key), engine)
	var lacks, listed bool
	for _, label := range files.Kin(unit(key)) {
		_, onList := list.Find(label)
		listed = listed || onList
		lacks = lacks || files.Card(label).Depth == chartcache.Unfollowed || files.Behind(label) ||
			slices.ContainsFunc(files.History(label), func(e event.Entry) bool { return e.Body == nil })
	}
	unknown := !met && !listed && engine.Enrolled && files.MayHaveMissed(unit(key))
	lacks = lacks || c.beingGathered(unit(key)) || c.lacksSaved(engine)
	if !lacks && standing != checking && (named || !unknown) {
		return false
	}
	answered := c.consult(unit(key))
	return lacks || !answered || unknown && c.answers[unit(key)].mayLack
}
