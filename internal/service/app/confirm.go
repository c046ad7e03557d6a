package app

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/silence"
)

// The screens are as of a few seconds ago, and a phone that has just left reach has not been missed yet. So before a
// form is checked, the relay is asked for what it has of the form's charts. Before a dose, so is each phone that could have given it.

// fetchAgain is how long a chart that is still behind waits before it is asked for again.
const fetchAgain = 250 * time.Millisecond

var (
	colleaguesUnheard = phrase.Join(" ", phrase.Say("warning.colleaguesUnheard"), phrase.Say("warning.passItOn"))
	mayHaveGiven      = phrase.Say("warning.mayHaveGiven")
	phoneUnheard      = phrase.Say("warning.phoneUnheard")
	dosesNotGathered  = phrase.Say("warning.dosesNotGathered")
)

// A Scope is what a form's check rests on.
type Scope struct {
	// Charts has every chain of the patient, and then each blood unit.
	Charts []event.Entity
	// Ward is the one whose beds it rests on, if any.
	Ward string
	// Dose is the draft, if it gives a dose. An unheard colleague then matters.
	Dose *record.Record
	// Harms says that the draft is an order, a dose or a transfusion, so that an unseen allergy matters.
	Harms bool
}

// A confirmation is how far one check's Confirm has got.
type confirmation struct {
	heard.Confirmation
	asked    *wire.Confirm  // nil until the first try
	charts   []event.Entity // that it was for
	calls    bool           // it named the phones that could have given a dose
	fetched  bool           // the charts have all that the relay had
	syncedAt time.Time
}

// confirm fetches what others have recorded of a scope, and says what it could not make sure of. It never blocks: while
// more is on its way, it has the check tried again.
func (c *check) confirm(about Scope) (doubts []phrase.Phrase) {
	if len(about.Charts) == 0 && about.Ward == "" {
		return nil
	}
	var who clinic.Summary
	if about.Harms {
		who, _ = c.site().Summary(about.Charts[0].Key) // reading the chart cache cannot fail
	}
	c.askRelay(about, who)
	if about.Harms {
		who, _ = c.site().Summary(about.Charts[0].Key) // with what has just come
		if about.Dose != nil {
			c.watchAttendants(who)
		}
		doubts = c.doubtsOfPatient(who)
		if len(doubts) == 0 && c.confirmation.ByServer && !c.confirmation.fetched && about.Dose == nil {
			doubts = []phrase.Phrase{notYetHeard}
		}
	}
	for _, chart := range about.Charts {
		if record.TypeOf(chart) == record.UnitType {
			doubts = append(doubts, c.doubtsOfUnit(chart.Key)...)
		}
	}
	if about.Ward != "" && (c.lacksBeds(about.Ward) || c.hubIsLate() || c.lacksNamedOn(c.host.Status(), topics.Ward(about.Ward), topics.Patients)) {
		doubts = append(doubts, phrase.Label("lacks.beds", about.Ward))
	}
	doubts = append(doubts, c.doubtsOfUnread()...)
	if about.Harms {
		doubts = append(doubts, c.doubtOfColleagues(about.Dose, who))
	}
	if about.Harms && len(phrase.Said(doubts...)) == 0 {
		doubts = append(doubts, c.doubtOfUnseen(about, who))
	}
	return phrase.Said(doubts...)
}

// askRelay sends the check's Confirm, and files what has come of it.
func (c *check) askRelay(about Scope, who clinic.Summary) {
	f := &c.confirmation
	// A form that must warn anyway calls nobody. Doubt comes with a full channel, which the calls would keep full.
	calls := about.Dose != nil && (f.calls || c.knownDoubt(about.Dose, who) == "")
	if f.asked == nil || calls != f.calls || !c.confirmsAll(about.Charts) {
		c.beginConfirm(about, who, calls)
	}
	c.host.Do(func(p *phone.Phone, now clock.Now) {
		f.Confirmation = p.Confirm(now, f.asked)
		f.InReach = f.InReach || p.Mesh().InTouch() // a hub that has answered will soon be subscribed to
	})
	c.filePosts()
	if f.fetched = f.Relayed; f.Relayed && f.ByServer {
		f.fetched = c.fetchCharts(about.Charts)
		c.fetchBeds(about.Ward)
	}
	c.waiting = c.waiting || f.InReach && !f.fetched
	c.awaitsRelay = f.InReach && !f.Relayed
}

// awaitRelay waits for up to some time, until the check's Confirm has got further. That costs far less than a try.
func (c *check) awaitRelay(longest time.Duration) {
	f := &c.confirmation
	for began, same := time.Now(), true; same && time.Since(began) < longest; {
		time.Sleep(lookAgain)
		host := c.Host()
		if host == nil {
			return
		}
		host.Do(func(p *phone.Phone, now clock.Now) {
			got := p.Confirm(now, f.asked)
			same = got.ByServer == f.ByServer && got.Relayed == f.Relayed && len(got.Awaited) == len(f.Awaited) && len(got.Answers) == len(f.Answers)
		})
	}
}

// askHub is askRelay for a check that needs only a hub's word on some charts, having no server.
func (c *check) askHub(charts []event.Entity) { c.askRelay(Scope{Charts: charts}, clinic.Summary{}) }

// confirmsAll reports whether the check's Confirm was for some charts. What it brings may tie another wristband to them.
func (c *check) confirmsAll(charts []event.Entity) bool {
	return !slices.ContainsFunc(charts, func(chart event.Entity) bool { return !slices.Contains(c.confirmation.charts, chart) })
}

// watchAttendants has a check wait for the hub's word on any phones that the records which have just come show to matter.
func (c *check) watchAttendants(who clinic.Summary) {
	if serving(c.host.Status()) {
		return
	}
	if was := c.colleagues.checked.Attendants; len(was.Phones) != len(who.Attendants.Phones) || len(was.Observers) != len(who.Attendants.Observers) {
		c.colleagues.checked = who
		c.subscribe()
	}
	c.view(func(v *live.View) { c.waiting = c.waiting || v.AwaitsPhones() })
}

func (c *check) beginConfirm(about Scope, who clinic.Summary, calls bool) {
	m := &wire.Confirm{}
	_ = binary.Read(rand.Reader, binary.BigEndian, &m.Nonce) // it never fails
	if calls {
		toCall := who.ToCall(serving(c.host.Status())) // a call through a hub takes several times the air
		m.Phones = c.colleaguesOf([]*clinic.Summary{&toCall})
		for _, chain := range who.Chains {
			m.Topics = append(m.Topics, topics.Care(chain)...)
		}
		m.Topics = record.Head(m.Topics, wire.MaxConfirmTopics)
	}
	c.charts = append(c.charts, about.Charts...)
	about.Charts = slices.Concat(about.Charts, c.confirmation.charts)
	c.confirmation = confirmation{asked: m, charts: about.Charts, calls: calls}
	c.waiting = c.waiting || c.pace.unread > 0
	c.colleagues.scope, c.colleagues.checked = about, who
	c.subscribe()
}

// fetchCharts asks the server for some charts, and reports whether they have all that it had when it answered the Confirm.
func (c *check) fetchCharts(charts []event.Entity) (fetched bool) {
	engine, f := c.host.Status(), &c.confirmation
	lacksListed := c.lacksListed(charts)
	fetched = true
	for _, chart := range charts {
		said := c.answers[chart]
		behind := said == nil || said.standing == "" || said.term != engine.Term || said.through.Before(f.Through)
		if fetched = fetched && !behind; behind || lacksListed {
			c.request(chart, engine, min(fetchAgain, time.Since(c.began)))
		}
	}
	return fetched
}

// fetchBeds syncs, since any chart may have a move into a ward. A rebuilding server holds syncs back.
func (c *check) fetchBeds(ward string) {
	f := &c.confirmation
	if ward == "" || c.rebuilding(c.host.Status()) || c.files().HasPassed(f.Through) {
		return
	}
	if c.waiting = true; time.Since(f.syncedAt) >= 4*fetchAgain {
		f.syncedAt = time.Now()
		c.host.SyncNow()
	}
}

// lacksListed reports whether a phone has answered with a write that is on none of some charts.
func (c *check) lacksListed(charts []event.Entity) bool {
	var listed []event.ID
	for _, a := range c.confirmation.Answers {
		if !c.files().Reaches(a.Unposted) {
			return true
		}
		listed = append(listed, a.Listed...)
	}
	return slices.ContainsFunc(c.unfiled(listed, charts), func(id event.ID) bool { return !c.shutOut(id) })
}

// unfiled gives those of some writes that are on none of some charts. It reads each chart only once: in a long
// outage, colleagues name hundreds of a busy chart's writes.
func (a *App) unfiled(ids []event.ID, charts []event.Entity) []event.ID {
	if len(ids) == 0 {
		return nil
	}
	filed := map[event.ID]bool{}
	for _, chart := range charts {
		for _, e := range a.files().Unordered(chart) {
			filed[e.ID] = filed[e.ID] || e.Body != nil
		}
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id event.ID) bool { return filed[id] })
}

// doubtOfColleagues has staff ask before they give a dose that may have been given already. The dose is nil for other care that could harm.
func (c *check) doubtOfColleagues(dose *record.Record, who clinic.Summary) phrase.Phrase {
	engine, f := c.host.Status(), &c.confirmation
	if clinic.AwaitsReview(who.Chains, c.silences(engine)...) {
		return phrase.Say("lacks.held")
	}
	if dose == nil || !engine.Enrolled {
		return ""
	}
	if !f.ByServer && !f.Relayed {
		return colleaguesUnheard
	}
	if known := c.knownDoubt(dose, who); known != "" {
		return known
	}
	if !f.calls { // that doubt has only just ended
		c.waiting = true
		return phrase.Join(" ", stillCatchingUp, mayHaveGiven)
	}
	unanswered, lacksListed := c.unanswered(engine), c.lacksListed(who.Chains)
	c.waiting = c.waiting || len(unanswered) > 0 || lacksListed
	c.awaitsRelay = c.awaitsRelay || len(unanswered) > 0
	switch {
	case len(unanswered) > 0:
		return phrase.Join(" ", c.nameUnheard(unanswered), mayHaveGiven)
	case lacksListed:
		return phrase.Join(" ", notAllPosts, mayHaveGiven)
	case !f.fetched:
		return notYetHeard
	}
	return ""
}

// knownDoubt says why a dose may have been given already, going by the same doubt as the board.
func (c *check) knownDoubt(dose *record.Record, who clinic.Summary) phrase.Phrase {
	engine, doubt := c.host.Status(), who.Narrowed(c.doubtOfDoses(who.Chains))
	switch {
	case doubt.Offline:
		return phrase.Join(" ", c.unposted(who.Chains, engine), c.nameUnheard(doubt.Silences), mayHaveGiven)
	case doubt.Rebuilding:
		c.renewList(engine)
		return dosesNotGathered
	}
	if doubt.EarlierStay && !c.hasHad(who.Key, dose) {
		return phrase.Join(" ", phrase.Say("warning.earlierStay"), mayHaveGiven)
	}
	if hiding := c.hidingDose(dose, who.Key, doubt); len(hiding) > 0 {
		return phrase.Join(" ", cmp.Or(c.nameUnheard(hiding), phoneUnheard), mayHaveGiven)
	}
	return ""
}

// hasHad reports whether a chart shows that a draft's drug has been given, under its order or by its name.
func (a *App) hasHad(patient string, dose *record.Record) bool {
	p, _ := a.site().Patient(patient) // reading the chart cache cannot fail
	order := drugs.OrderOf(dose)
	return slices.ContainsFunc(p.Doses, func(d drugs.Dose) bool {
		return d.Given && (order != event.ID{} && d.Order == order || d.Drug != "" && strings.EqualFold(d.Drug, dose.Field("drug")))
	})
}

// unanswered gives the phones that were called and have not answered, but for those whose silence has been allowed for.
func (c *check) unanswered(engine phone.Status) (unanswered []silence.Silence) {
	silences := c.silences(engine)
	c.host.Do(func(p *phone.Phone, _ clock.Now) {
		for _, line := range c.confirmation.Awaited {
			m, _ := p.Roster().Member(line)
			if !slices.ContainsFunc(silences, func(s silence.Silence) bool { return s.Phone == m.Phone }) {
				unanswered = append(unanswered, silence.Silence{Phone: m.Phone, Name: m.Name})
			}
		}
	})
	return unanswered
}

// renewList has a check wait for the server's list, if the phone's is too old to vouch for a dose.
func (c *check) renewList(engine phone.Status) {
	if !c.listed.fresh() && !c.rebuilding(engine) {
		c.notice(engine) // or the next turn would forget when the list was asked for
		c.takeList()
		c.askForList(time.Second)
		c.waiting = true
	}
}

// hidingDose gives the silences that could hide a dose of a draft's order, or of another of its drug. If there is no such
// order, it gives those that could hide the drug's being given without one.
func (a *App) hidingDose(dose *record.Record, patient string, doubt record.Doubt) (hiding []silence.Silence) {
	if len(doubt.Silences) == 0 {
		return nil
	}
	table, err := a.drugTable()
	if err != nil {
		return doubt.Silences
	}
	p, _ := a.site().Patient(patient) // reading the chart cache cannot fail
	orders := slices.DeleteFunc(slices.Clone(p.Orders), func(o drugs.Order) bool {
		return !o.Open() || o.ID != drugs.OrderOf(dose) && !table.Finds(o.Drug, dose.Field("drug"))
	})
	if len(orders) == 0 {
		return drugs.UnorderedHiddenBy(p.Timeline, doubt)
	}
	for _, o := range orders {
		hiding = append(hiding, o.HiddenBy(doubt)...)
	}
	return hiding
}
