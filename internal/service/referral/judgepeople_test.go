package referral

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/service/english"
)

// A crowd is a journey with several people, whom staff at any site mix up and then tell apart again.
type crowd struct {
	*journey
	people []*somebody
	charts []*folder
	files  []sentFolder
}

// A somebody is a real person. One with no name is registered as an unknown man, like all the others.
type somebody struct {
	name, details string
	slipped       bool // a registration of theirs was struck, or their chart was merged with another person's
	retyped       bool // one was struck and typed again
}

// A folder is one person's chart at one site.
type folder struct {
	at      *hospital
	key     string
	of      *somebody
	heard   map[*mixUp]bool // whether it has also heard that each was undone
	mixed   *mixUp          // the one made at its site that stands
	records []event.ID      // those that were written for it
}

// A mixUp is a merge of two people.
type mixUp struct {
	id         event.ID
	from, into *folder
}

type sentFolder struct {
	Contents
	folder
}

func TestDrawnCrowdsKeepEachPersonOnTheirOwnChart(t *testing.T) {
	drawJourneys(t, 1, func(j *journey) {
		c := &crowd{journey: j}
		omar := c.newcomer("Omar")
		omar.details = `"name":"Omar","age":"30"`
		c.open(j.a, "P", omar).records = []event.ID{j.a.chart("P").Stay}
		for len(j.steps) < 40 && !j.t.Failed() {
			c.step()
		}
	}, 481, 963, 2258, 2562, 2750, 3227, 3368, 3410, 3440, 2003116, 3004426, 3008095, 4001696, 9301612, 9302435, 9400634)
}

func (c *crowd) newcomer(name string) *somebody {
	s := &somebody{name: name, details: `"alias":"Unknown man"`}
	if name != "" {
		s.details = fmt.Sprintf(`"name":%q,"age":"%d"`, name, drawn(c.journey, 30, 32, 70))
	}
	c.people = append(c.people, s)
	return s
}

// another gives a new person, who may be of the others' family.
func (c *crowd) another() *somebody {
	given := strings.Repeat(string(rune('a'+len(c.people))), 4)
	return c.newcomer(drawn(c.journey, "", given, given+" Musa"))
}

func (c *crowd) open(h *hospital, key string, s *somebody) *folder {
	f := &folder{at: h, key: key, of: s, heard: map[*mixUp]bool{}}
	c.charts = append(c.charts, f)
	return f
}

// wristband gives one that a site has not used, though another site may have.
func (c *crowd) wristband(h *hospital) string {
	for n := 1; ; n++ {
		if key := fmt.Sprint("W", n); h.chart(key).Records == 0 {
			return key
		}
	}
}

func (c *crowd) note(f *folder, kind, body string, args ...any) {
	f.records = append(f.records, c.record(f.at, f.key, kind, body, args...))
}

func (c *crowd) register(f *folder) { c.note(f, "register", `{"admit":true,%s}`, f.of.details) }

func (c *crowd) split(h *hospital, from, into string, records []event.ID) {
	c.record(h, from+" "+into, "split", `{"into":%q,"records":%s}`, into, must(json.Marshal(records)))
}

func (c *crowd) step() {
	f := drawn(c.journey, c.charts...)
	h, other := f.at, drawn(c.journey, c.charts...)
	neighbour := other.at == h && other.of != f.of && other.mixed == nil && !c.shared(other)
	switch choice := c.random.IntN(18); {
	case choice < 7:
		c.post(f)
	case choice < 9 && len(c.files) > 0:
		c.deliver(c.random.IntN(len(c.files)))
	case f.mixed != nil:
		c.unmerge(f.mixed)
	case c.shared(f):
	case choice < 12 && neighbour:
		m := &mixUp{c.record(h, f.key+" "+other.key, "merge", `{"into":%q}`, other.key), f, other}
		for _, one := range []*folder{f, other} {
			one.mixed, one.heard[m], one.of.slipped = m, false, true
		}
	case choice < 11:
		c.register(c.open(h, c.wristband(h), c.another()))
	case choice == 12 && neighbour: // an allergy is typed on the wrong chart
		f.records = append(f.records, c.record(h, other.key, "allergy", `{"substance":"nut %d"}`, len(c.steps)))
		c.post(other)
		c.split(h, other.key, f.key, record.Tail(f.records, 1))
	case choice == 13:
		c.rewrist(f)
	case choice == 14:
		c.shareWristband(f)
	case choice == 15 || choice == 16:
		c.strike(f, choice == 15)
	default:
		c.note(f, "allergy", `{"substance":"nut %d"}`, len(c.steps))
	}
}

// onChart gives the folders that a wristband opens.
func (c *crowd) onChart(h *hospital, key string) []*folder {
	keys := h.chart(key).Keys
	return slices.DeleteFunc(slices.Clone(c.charts), func(f *folder) bool { return f.at != h || !slices.Contains(keys, f.key) })
}

func (c *crowd) shared(f *folder) bool { return len(c.onChart(f.at, f.key)) > 1 }

// unmerge undoes a merge, and says whose each record since then is.
func (c *crowd) unmerge(m *mixUp) {
	h := m.from.at
	c.record(h, m.from.key+" "+m.into.key, "correction", `{"target":%q}`, m.id)
	for _, pair := range [][2]*folder{{m.from, m.into}, {m.into, m.from}} {
		f, other := pair[0], pair[1]
		f.mixed, f.heard[m] = nil, true
		if p := h.chart(f.key); len(p.Unsorted) > 0 {
			c.split(h, f.key, other.key, slices.DeleteFunc(slices.Clone(other.records), func(id event.ID) bool {
				return !slices.ContainsFunc(p.Timeline, func(r *record.Record) bool { return r.ID == id })
			}))
		}
	}
}

// rewrist merges a chart into a new wristband, on which the same person may have been registered again.
func (c *crowd) rewrist(f *folder) {
	old := f.key
	if f.key = c.wristband(f.at); c.random.IntN(2) == 0 {
		c.register(f)
	}
	c.record(f.at, old+" "+f.key, "merge", `{"into":%q}`, f.key)
}

// shareWristband registers a second person on a wristband, and splits one of the two off.
func (c *crowd) shareWristband(f *folder) {
	second := c.open(f.at, f.key, c.another())
	c.register(second)
	leaver, key := drawn(c.journey, f, second), c.wristband(f.at)
	c.split(f.at, f.key, key, leaver.records)
	leaver.key = key
}

// strike corrects a chart's registrations. Staff then type them again, or give the wristband to another person.
func (c *crowd) strike(f *folder, reuse bool) {
	for _, r := range record.History(f.at.chart(f.key).Timeline).Of(record.KindRegister) {
		c.record(f.at, f.key, "correction", `{"target":%q}`, r.ID)
	}
	f.of.slipped, f.of.retyped = f.of.slipped || reuse || f.of.name == "", true
	if reuse {
		f.of = c.another()
		f.of.slipped = true
	}
	c.register(f)
}

func (c *crowd) post(f *folder) {
	c.wait(time.Minute)
	if f.mixed != nil { // the file is of the wristband that is left
		f = f.mixed.into
	} else if c.shared(f) {
		return
	}
	contents, err := f.at.gather(f.key)
	if c.steps = append(c.steps, fmt.Sprint(f.at.server.SiteName, " makes file ", len(c.files), " of ", f.key, " ", err)); phrase.IsRefusal(err) {
		return
	}
	file := sentFolder{must(contents, err), *f}
	file.heard = heardBy(c.onChart(f.at, f.key)...)
	c.files = append(c.files, file)
	c.deliver(len(c.files) - 1)
}

func heardBy(folders ...*folder) map[*mixUp]bool {
	all := map[*mixUp]bool{}
	for _, f := range folders {
		for m, undone := range f.heard {
			all[m] = all[m] || undone
		}
	}
	return all
}

// misled reports whether some charts have heard of a merge of two people, and none of its undoing.
func misled(folders ...*folder) bool {
	return slices.Contains(slices.Collect(maps.Values(heardBy(folders...))), false)
}

func (c *crowd) deliver(n int) {
	file, to := c.files[n], drawn(c.journey, c.sites...)
	if to == file.at {
		return
	}
	c.wait(time.Minute)
	knows := c.random.IntN(4) > 0
	receiver := Receiver{Site: to.site(), Key: to.server.Site, Knows: func(string) bool { return knows }, Now: to.Now.UnixMilli()}
	in, err := Plan(receiver, file.Contents)
	if receiver.Answers = c.answer(to, &file.folder, in.Questions); len(receiver.Answers) > 0 {
		in, err = Plan(receiver, file.Contents)
	}
	if c.steps = append(c.steps, fmt.Sprint(to.server.SiteName, " takes in file ", n, " as ", in.Patient, ". ", english.Of(in.Notice))); err != nil {
		c.t.Error("care waits: ", english.Error(err))
		return
	}
	names, written := map[*folder]string{}, len(to.Entries)
	for _, f := range c.charts {
		if f.at == to {
			names[f] = to.chart(f.key).Name
		}
	}
	to.carryOut(in, event.PhoneID(20+slices.Index(c.sites, to)))
	on := c.onChart(to, in.Patient)
	if len(on) == 0 {
		on = append(on, c.open(to, in.Patient, file.of))
	}
	for _, f := range on {
		mergedHere := f.mixed != nil && slices.Contains(on, f.mixed.from) && slices.Contains(on, f.mixed.into)
		plain := names[f] != "" && file.Cover.Name != "Unknown man" && names[f] != file.Cover.Name && !mergedHere
		if f.of != file.of && (plain || !misled(append(slices.Clone(on), &file.folder)...)) {
			c.t.Errorf("the file of %s is on the chart of %s, %s", file.of.details, f.of.details, f.key)
		}
	}
	own := slices.DeleteFunc(slices.Clone(on), func(f *folder) bool { return f.of != file.of })
	if len(own) == 0 || len(own) < len(on) && (len(on) > 2 || own[0].mixed == nil) {
		c.steps = append(c.steps, make([]string, 40)...) // nothing could have shown the mix-up, and no chart is now one person's
		return
	}
	f := own[0]
	f.heard = heardBy(append(own, &file.folder)...)
	for _, twin := range own[1:] {
		f.records = append(f.records, twin.records...)
		c.charts = slices.DeleteFunc(c.charts, func(other *folder) bool { return other == twin })
	}
	for _, e := range to.Entries[written:] {
		f.records = append(f.records, e.ID)
	}
	if f.mixed == nil {
		f.key = in.Patient
	}
	c.judgeCharts(f)
}

// answer has staff say truthfully whose each chart is. A third of the time they cannot tell, which after a registration was
// typed again leaves the evidence mixed.
func (c *crowd) answer(at *hospital, file *folder, questions []Person) Answers {
	answers, patient := Answers{}, file.of
	for _, chart := range questions {
		on := c.onChart(at, chart.Wristband)
		own := len(slices.DeleteFunc(slices.Clone(on), func(f *folder) bool { return f.of != patient }))
		switch {
		case len(c.steps)%3 == 0 || own > 0 && (own < len(on) || misled(file)): // neither answer is true of two people
			answers[chart.Wristband], patient.slipped = CannotTell, patient.slipped || patient.retyped
		case own > 0:
			answers[chart.Wristband] = Same
		default:
			answers[chart.Wristband] = Different
		}
		c.steps[len(c.steps)-1] += fmt.Sprint(" (", chart.Wristband, ": ", answers[chart.Wristband], ")")
	}
	return answers
}

// judgeCharts wants one chart for a person. If a slip has left the evidence mixed, an alert on one may name the other.
func (c *crowd) judgeCharts(f *folder) {
	p := f.at.chart(f.key)
	names := func(p, other *clinic.Patient) bool {
		return slices.ContainsFunc(p.Alerts, func(a record.Alert) bool {
			return slices.ContainsFunc(other.Keys, func(key string) bool { return strings.Contains(english.Of(a.Text), "the chart of "+key+" ") })
		})
	}
	for _, other := range c.charts {
		if other.at != f.at || other == f {
			continue
		}
		q := f.at.chart(other.key)
		disputed := names(p, q) || names(q, p)
		if other.of == f.of && (!disputed || !f.of.slipped) {
			c.t.Errorf("%s has the charts %s and %s, in dispute: %t", f.of.details, f.key, other.key, disputed)
		}
		if disputed && !f.of.slipped && !other.of.slipped {
			c.t.Errorf("%s and %s are in dispute for nothing", f.key, other.key)
		}
	}
}
