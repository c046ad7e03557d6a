package app

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/live"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/silence"
)

// The screens are as of a few seconds ago, and a phone that has just left reach has not been missed yet. So before a dose
// is recorded, each phone that could have given it is asked there and then.

// callAgain is how long a question may go unanswered before it is taken to have been lost.
const callAgain = time.Second

// A roll is one check's call of those phones.
type roll struct {
	number uint64
	asked  time.Time
	answer *wire.Roll // the server's latest
}

// callRoll gives a warning, until every such phone has answered and all that it had is on the chart.
func (c *check) callRoll(who clinic.Summary, engine phone.Status) (warning phrase.Phrase) {
	if c.roll.number == 0 {
		_ = binary.Read(rand.Reader, binary.BigEndian, &c.roll.number) // it never fails
	}
	if serving(engine) {
		warning = c.callThroughServer(who, engine)
	} else {
		warning = c.callThroughHubs(who)
	}
	c.waiting = c.waiting || warning != ""
	return warning
}

func (c *check) callThroughServer(who clinic.Summary, engine phone.Status) phrase.Phrase {
	r, siteNow := &c.roll, c.siteNow()
	c.host.Do(func(p *phone.Phone, _ clock.Now) {
		if answer := p.TakeRoll(r.number); answer != nil {
			r.answer, r.asked = answer, time.Time{}
		}
		if r.answer != nil && len(r.answer.Unheard) == 0 || time.Since(r.asked) < callAgain {
			return
		}
		ask := &wire.AskRoll{Number: r.number, Ago: time.Since(c.began).Milliseconds()}
		for _, m := range p.Roster().Members() {
			if who.Concerns(silence.Silence{Phone: m.Phone, Ward: m.Ward, Knew: siteNow}) {
				ask.Phones = append(ask.Phones, m.Phone)
			}
		}
		for _, chain := range who.Chains {
			ask.Opened = append(ask.Opened, uint32(topics.Doses(chain)))
		}
		r.asked = time.Now()
		p.Ask(ask)
	})
	if r.answer == nil {
		return notYetHeard
	}
	// The list has already said which doses each of these could have given.
	r.answer.Unheard = slices.DeleteFunc(r.answer.Unheard, func(unheard event.PhoneID) bool {
		return slices.ContainsFunc(c.silences(engine), func(s silence.Silence) bool { return s.Phone == unheard })
	})
	switch {
	case len(r.answer.Unheard) > 0:
		return c.noAnswerFrom(r.answer.Unheard)
	case !c.fetchThrough(who.Chains, r.answer.Through, engine):
		return notYetHeard
	}
	return ""
}

// fetchThrough asks the server for some charts, and reports whether they have all that it had up to a position.
func (c *check) fetchThrough(charts []event.Entity, through event.Position, engine phone.Status) (fetched bool) {
	fetched = true
	for _, chart := range charts {
		if said := c.answers[chart]; said == nil || said.through.Before(through) {
			fetched = false
			c.request(chart, engine, min(callAgain, time.Since(c.began)))
		}
	}
	return fetched
}

func (c *check) callThroughHubs(who clinic.Summary) phrase.Phrase {
	r := &c.roll
	var awaited []event.PhoneID
	var care []post.Topic
	for _, chain := range who.Chains {
		care = append(care, topics.Care(chain)...)
	}
	staff := c.staffOf(c.wardsOf(who.Chains), c.visitorsOf(who.Chains))
	c.view(func(v *live.View) {
		for _, m := range staff {
			if !v.HasAnswered(m.Phone, r.number) {
				awaited = append(awaited, m.Phone)
			}
		}
		if len(awaited) > 0 && r.asked.IsZero() {
			r.asked = time.Now()
			v.Call(r.number, awaited, care)
		}
	})
	if len(awaited) > 0 {
		return c.noAnswerFrom(awaited)
	}
	// An answer may have brought a post since this try began.
	if !c.blindSpotOf(who.Chains, c.host.Status()).none() {
		return phrase.Join(" ", stillCatchingUp, mayHaveGiven)
	}
	return ""
}

func (a *App) noAnswerFrom(phones []event.PhoneID) phrase.Phrase {
	var unheard []Unheard
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		for _, id := range phones {
			member, _ := p.Roster().Member(id)
			unheard = append(unheard, Unheard{Name: member.Name})
		}
	})
	return phrase.Join(" ", a.nameUnheard(unheard), mayHaveGiven)
}
