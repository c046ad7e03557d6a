package referral

import (
	"cmp"
	"slices"
	"strings"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// mostWristbands is how many charts are searched for one patient.
const mostWristbands = 48

// A placing says which chart a file goes on.
type placing struct {
	chart   *clinic.Patient
	twins   []*clinic.Patient // other charts of the same patient, and unused wristbands of theirs, to be merged into it
	wearers []*clinic.Patient // charts in care that one of the patient's wristbands opens, and that stay apart
	notice  phrase.Phrase     // why the chart has not the sender's wristband
}

func keyOfChart(p *clinic.Patient) string { return cmp.Or(p.MergedInto, p.Key) }

// place finds the patient's chart, or else an unused wristband for them.
func (to Receiver) place(c Contents) (at placing, _ error) {
	theirs, others, err := to.search(c)
	if err != nil {
		return at, err
	}
	worn, err := to.Site.Patient(c.Cover.Wristband)
	if err != nil {
		return at, err
	}
	free := worn.Records == 0 && (worn.Key != unmarked(worn.Key) || to.Knows(worn.Key))
	switch {
	case len(theirs) > 0:
		at.chart = theirs[max(slices.IndexFunc(theirs, (*clinic.Patient).InCare), 0)]
		if parted(at.chart, theirs[0]) {
			at.chart = theirs[0]
		}
		for _, twin := range theirs {
			if parted(at.chart, twin) {
				others = append(others, twin)
			} else if twin != at.chart {
				at.twins = append(at.twins, twin)
			}
		}
		at.notice = phrase.When(keyOfChart(at.chart) != worn.Key, phrase.Say("referral.knownAs", "ours", keyOfChart(at.chart)))
	case free:
		at.chart = worn
	default:
		if at.chart, err = to.unused(c); err != nil {
			return at, err
		}
		at.notice = phrase.Say("referral.wristbandUnknown", "theirs", worn.Key, "ours", at.chart.Key)
		if worn.Records > 0 {
			at.notice = phrase.Say("referral.wristbandUsed", "theirs", worn.Key, "ours", at.chart.Key)
		}
	}
	wears := func(key string) bool {
		return slices.ContainsFunc(c.worn(), func(own string) bool { return record.KeyOf(own) == record.KeyOf(key) })
	}
	at.wearers = slices.DeleteFunc(others, func(p *clinic.Patient) bool { return !p.InCare() || !slices.ContainsFunc(p.Keys, wears) })
	links, err := to.links(c, append(slices.Clone(at.twins), at.chart))
	at.twins = append(at.twins, links...)
	return at, err
}

// links gives an empty chart for each of the patient's other wristbands, so that scanning one, or a file that knows only that
// one, leads to their chart. It has a mark unless they wear the wristband and nobody here does.
func (to Receiver) links(c Contents, charts []*clinic.Patient) (links []*clinic.Patient, _ error) {
	linked := map[string]bool{}
	note := func(p *clinic.Patient) {
		for _, key := range append(slices.Clone(p.Keys), p.Key) {
			linked[record.KeyOf(key)] = true
		}
	}
	for _, p := range charts {
		note(p)
	}
	worn, home := c.worn(), c.home()
	for _, key := range c.everWorn() {
		for _, link := range []string{key, marked(unmarked(key), home)} {
			if linked[record.KeyOf(link)] {
				break
			}
			p, err := to.Site.Patient(link)
			if err != nil {
				return nil, err
			}
			if p.Records == 0 && (link != unmarked(link) || slices.Contains(worn, link) && to.Knows(link)) {
				links = append(links, p)
				note(p)
				break
			}
		}
	}
	return links, nil
}

// parted reports whether staff here have made two patients of two charts, by a split or by undoing a merge.
func parted(a, b *clinic.Patient) bool {
	return a != b && slices.ContainsFunc(a.Chains, func(chain event.Entity) bool { return slices.Contains(b.Chains, chain) })
}

// search reads the charts that could be the patient's, and those that they lead to.
func (to Receiver) search(c Contents) (theirs, others []*clinic.Patient, _ error) {
	isTheirs := c.recogniser(idOf(to.Key))
	keys, met := c.Wristbands(), map[string]bool{}
	for i := 0; i < len(keys) && i < 2*mostWristbands; i++ { // the list grows
		p, err := to.Site.Patient(keys[i])
		if err != nil {
			return nil, nil, err
		}
		if band := record.KeyOf(keyOfChart(p)); p.Records > 0 && !met[band] {
			met[band] = true
			if isTheirs(p) {
				theirs = append(theirs, p)
			} else {
				others = append(others, p)
			}
			keys = appendNew(keys, leadsFrom(p)...)
		}
	}
	return theirs, others, nil
}

// leadsFrom gives the wristbands that a chart's splits and tasks name.
func leadsFrom(p *clinic.Patient) (keys []string) {
	for _, chain := range p.Chains {
		keys = append(keys, chain.Key)
	}
	for _, r := range record.History(p.Timeline).Of(record.KindTask) {
		if key := r.Field("text"); tasks.KindOf(r) == tasks.Referral && unmarked(key) != key {
			keys = append(keys, key)
		}
	}
	return keys
}

// recogniser gives a test of whether a chart is that of a file's patient. It is only if the two share a record, since two
// people can have both one wristband number and one name. A record that either site has given to somebody else shows nothing.
func (c Contents) recogniser(site siteID) func(*clinic.Patient) bool {
	originals, moved := c.withdrawnAs(whyStruck), c.withdrawnAs(whyMoved)
	registrations := map[string]bool{}
	for _, l := range c.lines() {
		if l.Kind == record.KindRegister {
			registrations[l.Origin] = true
		}
		if !l.withdraws() {
			originals[record.Original(l.Origin)] = true
		}
	}
	var sent identity.Identity
	sent.Update(c.Arrival.draft())
	return func(p *clinic.Patient) bool {
		timeline := record.History(p.Timeline)
		if owner := site.owner(timeline); moved[owner] && !originals[owner] {
			return false
		}
		// A registration may have been struck to type it again, or because the wristband is another person's.
		inBoth := func(r *record.Record) bool {
			return r.Stands() && registrations[site.original(r)] && !isWithdrawal(r)
		}
		if identity.Strangers(sent, p.Identity) && !slices.ContainsFunc(timeline, inBoth) {
			return false
		}
		return slices.ContainsFunc(p.Timeline, func(r *record.Record) bool {
			disowned := r.Struck && r.Origin() != "" && !p.Withdrawn || r.Refiled != "" && r.Kind != record.KindRegister
			return !disowned && !isWithdrawal(r) && originals[site.original(r)]
		})
	}
}

// owner names the registration of the person whom a chart was opened for. If a file opened it, its cover says.
func (s siteID) owner(timeline record.History) string {
	registrations, covers := timeline.Of(record.KindRegister), timeline.Of(record.KindReferralReceived)
	switch {
	case len(registrations) == 0:
		return ""
	case len(covers) > 0 && record.OfFile(registrations[0].Origin()):
		return cmp.Or(covers[0].Field("registration"), s.original(registrations[0]))
	}
	return s.original(registrations[0])
}

// unused gives an empty chart whose wristband has a site's mark. No wristband of the receiver's own has one.
func (to Receiver) unused(c Contents) (*clinic.Patient, error) {
	for _, key := range c.spareWristbands() {
		if p, err := to.Site.Patient(key); err != nil || p.Records == 0 {
			return p, err
		}
	}
	return nil, phrase.Error("referral.wristbandTaken", "wristband", c.Cover.Wristband)
}

// relatives gives the other patients whose charts a split or an undone merge ties to one.
func relatives(site clinic.Site, p *clinic.Patient) (others []*clinic.Patient, _ error) {
	met := slices.Clone(p.Keys)
	for _, chain := range p.Chains {
		if slices.Contains(met, chain.Key) || len(others) == mostWristbands {
			continue
		}
		other, err := site.Patient(chain.Key)
		if err != nil {
			return nil, err
		}
		if met = append(met, other.Keys...); keyOfChart(other) != keyOfChart(p) {
			others = append(others, other)
		}
	}
	return others, nil
}

// unmarked gives a wristband without what sites have added to it, because it was in use.
func unmarked(key string) string {
	for {
		i := strings.LastIndex(key, "-R")
		if i <= 0 {
			return key
		}
		if mark := key[i+2:]; len(mark) != 4 && len(mark) != 5 || strings.Trim(mark, "0123456789ABCDEF") != "" {
			return key
		}
		key = key[:i]
	}
}

func marked(key, site string) string { return key + "-R" + strings.ToUpper(site[:min(len(site), 4)]) }

// worn gives the patient's wristbands at the sender.
func (c Contents) worn() []string {
	return appendNew([]string{c.Cover.Wristband}, record.Head(c.Merged, mostWristbands)...)
}

// everWorn gives those at earlier sites too.
func (c Contents) everWorn() []string {
	return appendNew(c.worn(), record.Head(c.Former, mostWristbands)...)
}

// home gives the site that first registered the patient. A wristband gets its mark, which every later sender knows.
func (c Contents) home() string {
	first := c.Arrival
	for _, l := range c.History {
		if l.Kind == record.KindRegister && (first.At == 0 || l.At < first.At) {
			first = l
		}
	}
	return record.SiteOf(first.Origin)
}

func (c Contents) spareWristbands() []string {
	key := marked(unmarked(c.Cover.Wristband), c.home())
	return []string{key, key + "2", key + "3"}
}

// Wristbands gives the keys that the patient may have at the receiver, the likeliest first: each of their own, without
// marks, and with that of each site where they have been.
func (c Contents) Wristbands() []string {
	sites := []string{c.home()}
	for _, l := range c.lines() {
		sites = record.Head(appendNew(sites, record.SiteOf(l.Origin)), mostWristbands)
	}
	own := c.everWorn()
	for _, key := range own {
		own = appendNew(own, unmarked(key))
	}
	keys := slices.Clone(own)
	for _, site := range sites {
		for _, key := range own {
			keys = append(keys, marked(key, site))
		}
	}
	return appendNew(nil, append(keys[:min(len(keys), mostWristbands)], c.spareWristbands()...)...)
}

func appendNew(list []string, more ...string) []string {
	for _, item := range more {
		if !slices.Contains(list, item) {
			list = append(list, item)
		}
	}
	return list
}
