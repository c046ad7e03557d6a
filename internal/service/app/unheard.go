package app

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/live"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// This file says what a phone that is in touch with a hub may still not know.

var (
	stillCatchingUp = phrase.Say("lacks.catchingUp")
	notAllPosts     = phrase.Say("lacks.notAllPosts")
)

// mostNamed is how many phones a sentence names. The chart lists them all.
const mostNamed = 3

// An Unheard is a phone that may have recorded care which is not shown.
type Unheard struct {
	Name string `json:"name"`
	// Since is when that may begin, in Unix milliseconds. It is zero if the phone has never had a server's charts.
	Since int64 `json:"since"`
}

// A blindSpot is what the live view cannot vouch for on one chart.
type blindSpot struct {
	alone   bool          // no hub is in touch
	partial phrase.Phrase // why the chart may lack even what the hub has heard
	unheard []Unheard
}

func (b blindSpot) none() bool { return !b.alone && b.partial == "" && len(b.unheard) == 0 }

// blindSpotOf is for a phone with no server.
func (a *App) blindSpotOf(chains []event.Entity, engine phone.Status) (b blindSpot) {
	if b.alone = !a.inTouch(); b.alone {
		return b
	}
	_, listedAt := a.files().List()
	// The list of a server that was still rebuilding comes with no assurance.
	assured := listedAt != 0 && listedAt == a.assurance(engine).AsOf
	if !assured || slices.ContainsFunc(chains, func(chain event.Entity) bool { return a.partial(chain, false) }) {
		b.partial = notAllPosts
	}
	if slices.ContainsFunc(chains, a.lacksOutside) {
		b.partial = notAllPosts
	}
	a.view(func(v *live.View) {
		for _, chain := range chains {
			filed := func(id event.ID) bool {
				return slices.ContainsFunc(a.files().History(chain), func(e event.Entry) bool { return e.ID == id && e.Body != nil })
			}
			for _, topic := range topics.Care(chain) {
				v.Excuse(topic, filed)
				if v.CatchingUp(topic) {
					b.partial = stillCatchingUp
				} else if !v.Covers(topic) {
					b.partial = notAllPosts
				}
			}
		}
	})
	b.partial = cmp.Or(a.missedSaved(engine), b.partial)
	b.unheard = a.unheardIn(a.wardsOf(chains), engine, a.visitorsOf(chains)...)
	return b
}

// lacksOutside reports whether another phone holds one of a chart's last saved records, which this app has not got.
func (a *App) lacksOutside(chain event.Entity) bool {
	var named []wire.Outside
	a.view(func(v *live.View) {
		for _, topic := range topics.Care(chain) {
			named = append(named, v.Outside(topic)...)
		}
	})
	return slices.ContainsFunc(named, func(o wire.Outside) bool {
		has := func(e event.Entry) bool { return e.ID == o.ID && e.Body != nil }
		return !a.files().HasPassed(o.Position) && !slices.ContainsFunc(a.files().History(chain), has)
	})
}

// missedSaved says so if the server saved records after this app's last sync, which no hub can give it.
func (a *App) missedSaved(engine phone.Status) phrase.Phrase {
	var last, departure event.Position
	a.host.Do(func(p *phone.Phone, _ clock.Now) { departure = p.Roster().LastDeparture() })
	a.view(func(v *live.View) { last = v.Unposted() })
	switch asOf := a.asOf(engine); {
	case a.files().Reaches(last) && a.files().HasPassed(departure):
		return ""
	case asOf == 0:
		return notAllPosts
	default:
		return phrase.Say("lacks.missedSaved", "time", record.Site(a.site()).Clock(asOf))
	}
}

// wardsOf gives the ward that the last server knew a patient to be in, and every one that they have been in since.
func (a *App) wardsOf(chains []event.Entity) (wards []string) {
	list, _ := a.files().List()
	for _, chain := range chains {
		line, _ := list.Find(chain)
		wards = slices.Concat(wards, line.Wards, a.files().UnstampedWards(chain))
		if ward := a.files().Card(chain).Ward; ward != "" {
			wards = append(wards, ward)
		}
	}
	if len(wards) == 0 {
		return []string{""}
	}
	return wards
}

// staffOf gives the other devices that serve some wards, and some visitors. A phone of no ward serves them all, and any phone may serve a ward
// that has none.
func (a *App) staffOf(wards []string, visitors []event.PhoneID) (staff []roster.Member) {
	self := a.host.Status().Self
	a.host.Do(func(p *phone.Phone, _ clock.Now) { staff = slices.Clone(p.Roster().Members()) })
	staff = slices.DeleteFunc(staff, func(m roster.Member) bool { return !m.Role.Writes() })
	serves, anyone := map[string]bool{"": true}, false
	staffed := roster.Wards(slices.Values(staff))
	for _, ward := range wards {
		hasPhone := false
		for _, name := range staffed {
			if stays.SameWard(name, ward) {
				serves[name], hasPhone = true, true
			}
		}
		anyone = anyone || !hasPhone
	}
	return slices.DeleteFunc(staff, func(m roster.Member) bool {
		return m.Line == self.Line || m.Revoked || a.outOfUse(m) || !anyone && !serves[m.Ward] && !slices.Contains(visitors, m.Phone)
	})
}

// outOfUse reports whether a device is written off, and has not been seen to record anything since the last server's list.
// Only a server can end a write-off. A post does not say which copy of a phone wrote it.
func (a *App) outOfUse(m roster.Member) bool {
	if a.chartCache == nil { // opening it takes the engine, which the caller may hold
		return m.WrittenOff
	}
	_, listedAt := a.files().List()
	return m.WrittenOff && (m.Copied || m.Superseded || m.Retiring || a.lastPosts[m.Phone] <= listedAt)
}

// unheardIn gives the phones of some wards that may have written what this one has not been sent, the last heard first.
func (a *App) unheardIn(wards []string, engine phone.Status, visitors ...event.PhoneID) (unheard []Unheard) {
	staff, siteNow, asOf, files := a.staffOf(wards, visitors), a.siteNow(), a.asOf(engine), a.files()
	devices := map[event.PhoneID]int{engine.Self.Phone: 1}
	for _, member := range staff {
		devices[member.Phone]++
	}
	a.view(func(v *live.View) {
		for _, member := range staff {
			switch heard, ok := v.Heard(member.Phone); {
			// A hub cannot tell two copies of a phone apart.
			case !ok || devices[member.Phone] > 1 || !files.Reaches(heard.Unposted):
				unheard = append(unheard, Unheard{Name: member.Name, Since: asOf})
			case heard.Ago > live.InTouchFor:
				unheard = append(unheard, Unheard{Name: member.Name, Since: siteNow - heard.Ago.Milliseconds()})
			}
		}
	})
	slices.SortFunc(unheard, func(x, y Unheard) int { return cmp.Or(cmp.Compare(y.Since, x.Since), cmp.Compare(x.Name, y.Name)) })
	return unheard
}

// nameUnheard gives a sentence that names the first few of some phones, or nothing if there are none.
func (a *App) nameUnheard(unheard []Unheard) phrase.Phrase {
	if len(unheard) == 0 {
		return ""
	}
	var parts []phrase.Phrase
	site := a.site()
	for _, u := range unheard[:min(len(unheard), mostNamed)] {
		if u.Since == 0 {
			parts = append(parts, phrase.Plain(u.Name))
		} else {
			parts = append(parts, phrase.Say("lacks.phoneSince", "phone", u.Name, "time", record.Site(site).Clock(u.Since)))
		}
	}
	if more := len(unheard) - mostNamed; more > 0 {
		parts = append(parts, phrase.Say("lacks.morePhones", "count", more))
	}
	return phrase.Say("lacks.noWord", "phones", phrase.List(phrase.Comma, parts))
}

// liveCaveat takes the place of a chart's word that it is only as of the last server. It is empty if that word stands.
func (a *App) liveCaveat(chains []event.Entity, engine phone.Status) phrase.Phrase {
	if serving(engine) {
		return ""
	}
	b := a.blindSpotOf(chains, engine)
	if b.alone {
		return ""
	}
	return phrase.Join(" ", cmp.Or(b.partial, phrase.Say("lacks.live")), a.nameUnheard(b.unheard))
}

// liveBoardLacks is boardLacks for a phone that is in touch with a hub.
func (a *App) liveBoardLacks(engine phone.Status) phrase.Phrase {
	sentence := phrase.Say("board.live")
	a.view(func(v *live.View) {
		for _, topic := range []post.Topic{topics.Ward(a.board.Ward), topics.Patients, topics.Blood} { // the last to be caught up on
			if v.CatchingUp(topic) {
				sentence = phrase.Say("board.catchingUp")
			} else if !v.Covers(topic) {
				sentence = phrase.Say("board.earlyOutage")
			}
		}
	})
	return phrase.Join(" ", cmp.Or(a.missedSaved(engine), sentence), a.nameUnheard(a.unheardIn([]string{a.board.Ward}, engine)))
}
