package referral

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// mostWristbands is how many charts are searched for one patient.
const mostWristbands = 48

// A placing says which chart a file goes on.
type placing struct {
	chart     *clinic.Patient
	twins     []*clinic.Patient // other charts of the same patient, and unused wristbands of theirs, to be merged into it
	wearers   []*clinic.Patient // charts in care that one of the patient's wristbands opens, and that stay apart
	doubted   []string          // the wristbands of charts that may be the patient's, and that stay apart
	questions []Person          // the charts that staff are asked about, or have answered for
	same      bool              // they said that one is the patient's
	apart     []string          // the marks of those that they said are not
	notice    phrase.Phrase     // why the chart has not the sender's wristband
}

func keyOfChart(p *clinic.Patient) string { return cmp.Or(p.MergedInto, p.Key) }

// place finds the patient's chart, or else an unused wristband for them.
func (to Receiver) place(c Contents) (at placing, _ error) {
	theirs, doubted, strangers, err := to.search(c)
	if err != nil {
		return at, err
	}
	theirs, doubted = at.ask(to.id, c, to.Answers, theirs, doubted, strangers)
	worn, err := to.Site.Patient(c.Cover.Wristband)
	if err != nil {
		return at, err
	}
	free := worn.Records == 0 && (worn.Key != unmarked(worn.Key) || to.Knows(worn.Key))
	switch {
	case len(theirs) > 0:
		at.chart = theirs[max(slices.IndexFunc(theirs, (*clinic.Patient).InCare), 0)]
		at.twins = slices.DeleteFunc(slices.Clone(theirs), func(p *clinic.Patient) bool { return p == at.chart })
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
	for _, p := range doubted {
		key := to.id.sharedWristband(p, c.likeness())
		at.doubted = append(at.doubted, key)
		at.notice = phrase.Join(" ", at.notice, phrase.When(len(theirs) == 0, clinic.MayBeOnePerson(key)+"."))
	}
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
		for _, link := range append([]string{key}, spares(marked(unmarked(key), home))...) {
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
func (to Receiver) search(c Contents) (theirs, doubted, strangers []*clinic.Patient, _ error) {
	found, file := map[verdict][]*clinic.Patient{}, c.likeness()
	likenesses := map[*clinic.Patient]likeness{}
	named := slices.Sorted(maps.Keys(to.Answers))
	keys, met := appendNew(c.Wristbands(), named...), map[string]bool{}
	for i := 0; i < len(keys) && i < 2*mostWristbands+len(named); i++ { // the list grows
		p, err := to.Site.Patient(keys[i])
		if err != nil {
			return nil, nil, nil, err
		}
		if p.Records == 0 && slices.Contains(named, keys[i]) {
			return nil, nil, nil, phrase.Error("referral.noSuchChart", "wristband", keys[i])
		}
		if p.Records > 0 {
			keys = appendNew(keys, record.Head(spares(keys[i]), 2)...)
		}
		if band := record.KeyOf(keyOfChart(p)); p.Records > 0 && !met[band] {
			met[band] = true
			others, err := relatives(to.Site, p)
			if err != nil {
				return nil, nil, nil, err
			}
			likenesses[p] = to.id.likeness(p, others)
			v := compare(file, likenesses[p])
			found[v] = append(found[v], p)
			keys = appendNew(keys, leadsFrom(p)...)
		}
	}
	// A file from before two people were told apart fits both. It joins neither to a chart that staff have said is the patient's.
	confirmed := slices.DeleteFunc(slices.Concat(found[disputed], found[unrelated]), func(p *clinic.Patient) bool { return to.Answers.about(p) != Same })
	for _, p := range slices.Concat(found[identical], found[described], found[joined]) {
		apart := func(own *clinic.Patient) bool {
			return parted(own, p) || toldApart(likenesses[own], likenesses[p]) || to.id.toldFrom([]*clinic.Patient{own}, p)
		}
		if answer := to.Answers.about(p); answer != "" && answer != Same || slices.ContainsFunc(slices.Concat(confirmed, theirs), apart) {
			found[disputed] = append(found[disputed], p)
		} else {
			theirs = append(theirs, p)
		}
	}
	return theirs, found[disputed], found[unrelated], nil
}

// leadsFrom gives the wristbands that a chart's splits and tasks name.
func leadsFrom(p *clinic.Patient) (keys []string) {
	for _, chain := range p.Chains {
		keys = append(keys, chain.Key)
	}
	for _, r := range record.History(p.Timeline).Of(record.KindTask) {
		if key := r.Field("text"); tasks.KindOf(r) == tasks.Referral && (unmarked(key) != key || r.Made() != 0) {
			keys = append(keys, key)
		}
	}
	return keys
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
	return spares(marked(unmarked(c.Cover.Wristband), c.home()))
}

// spares gives a wristband that has a mark, and then those that are tried in turn if it is in use.
func spares(key string) []string {
	keys := []string{key}
	if key != unmarked(key) {
		first := key[:strings.LastIndex(key, "-R")+len("-R0000")]
		for _, serial := range "23456789ABCDEF" {
			if next := first + string(serial); next > key {
				keys = append(keys, next)
			}
		}
	}
	return keys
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
	return appendNew(nil, append(keys[:min(len(keys), mostWristbands)], record.Head(c.spareWristbands(), 3)...)...)
}

func appendNew(list []string, more ...string) []string {
	for _, item := range more {
		if !slices.Contains(list, item) {
			list = append(list, item)
		}
	}
	return list
}
