package mesh

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

// A hospital is a crowd that does what the drill's apps do, on the drill's workload: each subscribes to its ward's charts,
// to arrivals and to blood, and opens the chart and calls its colleagues for each dose. Its times do not depend on the machine.
type hospital struct {
	*crowd
	lines  []workload.Event // those to come
	began  time.Duration    // when the server died
	apps   map[*crowdPhone]*playedApp
	wardOf map[event.Entity]int

	awaited             map[event.ID]*sighting
	uncopied            map[event.ID]time.Duration
	copied, seen, forms []wait
}

// A playedApp keeps, for each patient of its ward, the phones of other wards that have recorded care on the chart.
type playedApp struct {
	ward       int
	colleagues []event.PhoneID
	patients   map[event.Entity][]event.PhoneID
	open       event.Entity
	changed    bool
	form       *wire.Confirm
	formAt     time.Duration
}

// A sighting is a record of care that some of its ward have yet to show.
type sighting struct {
	due     time.Duration
	readers map[*playedApp]bool
}

type wait struct{ due, took time.Duration }

const formPatience = 3 * time.Second

// newHospital gives one whose server has just died. Its best hub may be on a cable.
func newHospital(phones int, writesPerS, mbitS float64, wired bool) *hospital {
	h := &hospital{
		crowd: newCrowd(1, phones), apps: map[*crowdPhone]*playedApp{}, wardOf: map[event.Entity]int{},
		awaited: map[event.ID]*sighting{}, uncopied: map[event.ID]time.Duration{},
	}
	h.mbitS, h.delay, h.phones[0].wired = mbitS, 40*time.Millisecond, wired
	wards := phones / wardSize
	list := &wire.Hubs{}
	for i, p := range h.phones {
		h.apps[p] = &playedApp{ward: i % wards, patients: map[event.Entity][]event.PhoneID{}, changed: true}
		for j := i % wards; j < phones; j += wards {
			h.apps[p].colleagues = append(h.apps[p].colleagues, h.phones[j].self.Phone)
		}
		if p.view.Topics = topics.Of; i < 2*wards && !p.slow {
			list.Best = append(list.Best, p.Self())
		}
	}
	for _, p := range h.phones {
		p.Listed(&wire.Hubs{Best: list.Best, Slow: p.slow})
	}
	for line, err := range workload.Generate(workload.Params{Seed: 1, Events: 4000, HistoryHours: 2, WritesPerS: writesPerS, RunS: 600, Phones: phones, Wards: wards}) {
		h.takeLine(must(line, err))
	}
	h.staff = h.work
	h.serve(20 * time.Second)
	h.began = h.now
	return h
}

// takeLine puts the history on the boards, and keeps the rest for later.
func (h *hospital) takeLine(line workload.Event) {
	e := &event.Event{ID: event.ID{Phone: h.phones[line.Phone].self.Phone}, Kind: line.Write.Kind, Entities: line.Write.Entities}
	if e.Kind == record.KindRegister {
		ward := event.BodyField(line.Write.Body, "ward").String()
		h.wardOf[e.Entities[0]] = slices.IndexFunc(h.phones, func(p *crowdPhone) bool { return workload.WardName(h.apps[p].ward) == ward })
	}
	if line.T >= 0 {
		h.lines = append(h.lines, line)
		return
	}
	for _, app := range h.apps {
		h.file(app, e)
	}
}

func (h *hospital) file(app *playedApp, e *event.Event) {
	patient := e.Entities[0]
	if ward, known := h.wardOf[patient]; !known || ward != app.ward {
		return
	}
	visitors, onBoard := app.patients[patient]
	switch {
	case e.Kind == record.KindRegister && !onBoard:
		app.patients[patient], app.changed = nil, true
	case e.Kind == record.KindDischarge:
		delete(app.patients, patient)
	case onBoard && e.Kind == record.KindDose && !slices.Contains(app.colleagues, e.ID.Phone) && !slices.Contains(visitors, e.ID.Phone):
		app.patients[patient], app.changed = append(visitors, e.ID.Phone), true
	}
}

// work is one turn of a phone's app, after any writes that are due.
func (h *hospital) work(p *crowdPhone) {
	for ; !h.served && len(h.lines) > 0 && h.lines[0].T <= (h.now-h.began).Seconds(); h.lines = h.lines[1:] {
		h.record(h.phones[h.lines[0].Phone], h.lines[0].Write)
	}
	app := h.apps[p]
	for _, e := range p.view.TakeArrived() {
		h.file(app, &e)
		h.sight(app, e.ID)
	}
	app.subscribe(p.view)
	if app.form != nil {
		c, took := p.view.Confirm(app.form), h.now-app.formAt
		if c.Relayed && len(c.Awaited) == 0 || took >= formPatience {
			h.forms, app.form = append(h.forms, wait{app.formAt, took}), nil
		}
	}
	if p == h.phones[0] {
		h.noteCopies()
	}
}

func (h *hospital) record(p *crowdPhone, w event.Write) {
	id, app, patient := event.ID{Phone: p.self.Phone, Boot: p.cfg.Boot, Counter: uint32(len(p.writes) + 1)}, h.apps[p], w.Entities[0]
	p.writes = append(p.writes, event.Event{ID: id, Time: h.now.Milliseconds(), Kind: w.Kind, Entities: w.Entities, Body: w.Body})
	h.local[id], h.uncopied[id] = h.now, h.now
	if ward, known := h.wardOf[patient]; known && (w.Kind == record.KindDose || slices.Contains(record.EssentialKinds, w.Kind)) {
		h.awaited[id] = &sighting{due: h.now, readers: map[*playedApp]bool{}}
		for _, other := range h.apps {
			if other.ward == ward && other != app {
				h.awaited[id].readers[other] = true
			}
		}
	}
	if w.Kind == record.KindDose {
		theirs := h.apps[h.phones[h.wardOf[patient]]]
		called := slices.DeleteFunc(slices.Concat(theirs.colleagues, theirs.patients[patient]), func(phone event.PhoneID) bool { return phone == id.Phone })
		if slices.ContainsFunc(app.colleagues, func(phone event.PhoneID) bool { return phone != id.Phone && unheard(p.view, phone) }) {
			called = nil // the form must warn anyway
		}
		app.open, app.changed, app.formAt = patient, true, h.now
		app.form = &wire.Confirm{Nonce: h.random.Uint64(), Phones: called, Topics: topics.Care(patient)}
	}
}

func unheard(v *live.View, phone event.PhoneID) bool {
	heard, known := v.Heard(phone)
	return !known || heard.Ago > live.InTouchFor
}

func (h *hospital) sight(app *playedApp, id event.ID) {
	if s := h.awaited[id]; s != nil {
		if delete(s.readers, app); len(s.readers) == 0 {
			h.seen = append(h.seen, wait{s.due, h.now - s.due})
			delete(h.awaited, id)
		}
	}
}

func (h *hospital) noteCopies() {
	for id, due := range h.uncopied {
		if _, local := h.local[id]; !local {
			h.copied = append(h.copied, wait{due, h.now - due})
			delete(h.uncopied, id)
		}
	}
}

func (app *playedApp) subscribe(v *live.View) {
	if !app.changed {
		return
	}
	sub := live.Subscription{
		Topics: []post.Topic{topics.Ward(workload.WardName(app.ward))}, AtHubs: []post.Topic{topics.Patients, topics.Blood}, Phones: slices.Clone(app.colleagues),
	}
	if app.open.Key != "" {
		sub.Urgent = append(topics.Care(app.open), topics.Observations(app.open))
	}
	byKey := func(a, b event.Entity) int { return strings.Compare(a.Key, b.Key) }
	for _, patient := range slices.SortedFunc(maps.Keys(app.patients), byKey) {
		sub.Topics, sub.Phones = append(sub.Topics, topics.BoardRow(patient)...), append(sub.Phones, app.patients[patient]...)
	}
	for _, colleague := range app.colleagues {
		sub.Topics = append(sub.Topics, topics.TriagesBy(colleague))
	}
	slices.Sort(sub.Phones)
	sub.Phones, app.changed = slices.Compact(sub.Phones), false
	v.Subscribe(sub)
}

// A reading is how a stretch of time went. Its waits are at p99, and one that has not ended counts as it stands.
type reading struct {
	air                 float64
	copied, seen, forms time.Duration
}

// read plays on for some time, and then for a little longer so that its writes can arrive.
func (h *hospital) read(d time.Duration) reading {
	from, busy := h.now, h.busy
	h.play(d)
	r, to := reading{air: (h.busy - busy).Seconds() / d.Seconds()}, h.now
	h.play(formPatience)
	copied, seen := slices.Clone(h.copied), slices.Clone(h.seen)
	for _, due := range h.uncopied {
		copied = append(copied, wait{due, h.now - due})
	}
	for _, s := range h.awaited {
		seen = append(seen, wait{s.due, h.now - s.due})
	}
	r.copied, r.seen, r.forms = p99(copied, from, to), p99(seen, from, to), p99(h.forms, from, to)
	return r
}

func p99(waits []wait, from, to time.Duration) time.Duration {
	took := []time.Duration{0}
	for _, w := range waits {
		if from <= w.due && w.due < to {
			took = append(took, w.took)
		}
	}
	slices.Sort(took)
	return took[len(took)*99/100].Round(time.Millisecond)
}

func TestABusyHospitalsOutageFitsTheChannel(t *testing.T) {
	t.Parallel()
	h := newHospital(180, 60, 20, false)
	h.play(10 * time.Second)
	if r := h.read(10 * time.Second); r.air > 0.68 || max(r.copied, r.seen, r.forms) > promised {
		t.Errorf("it went %+v", r)
	}
}

func TestOnANarrowChannelCopiesGoFirstAndThenEachWardsCare(t *testing.T) {
	t.Parallel()
	h := newHospital(180, 60, 5, false)
	h.play(10 * time.Second)
	r := h.read(20 * time.Second)
	if r.copied > 3*time.Second || r.seen > 10*time.Second {
		t.Errorf("it went %+v", r)
	}
	t.Run("as soon as is promised", func(t *testing.T) {
		knownbug.Expect(t, "N1190", r.seen <= promised, "a ward's care took %v to be seen, at p99", r.seen)
	})
}

// BenchmarkAnOutage prints the air and the waits for each stretch of an outage, and with -v what was sent.
func BenchmarkAnOutage(b *testing.B) {
	for _, site := range []struct {
		name              string
		phones            int
		writesPerS, mbitS float64
		wired, jams       bool
	}{
		{name: "wifi", phones: 180, writesPerS: 60, mbitS: 20},
		{name: "wired", phones: 180, writesPerS: 60, mbitS: 20, wired: true},
		{name: "idle", phones: 180, mbitS: 20},
		{name: "narrow", phones: 180, writesPerS: 60, mbitS: 5},
		{name: "jam", phones: 180, writesPerS: 60, mbitS: 20, jams: true},
		{name: "large", phones: 480, writesPerS: 60, mbitS: 20},
	} {
		b.Run(site.name, func(b *testing.B) {
			h := newHospital(site.phones, site.writesPerS, site.mbitS, site.wired)
			stretches := []int{5, 7, 37, 57}
			if site.jams {
				h.play(20 * time.Second)
				h.mbitS = 2
				h.play(10 * time.Second)
				h.mbitS, stretches = site.mbitS, []int{1, 1, 1, 1, 11}
			}
			for _, seconds := range stretches {
				from := h.now - h.began
				clear(h.sent)
				clear(h.bytes)
				r := h.read(time.Duration(seconds) * time.Second)
				b.Logf("from %.0f s: air %.3f, copied %v, seen %v, forms %v", from.Seconds(), r.air, r.copied, r.seen, r.forms)
				b.Log(h.traffic(h.now - h.began - from))
			}
		})
	}
}

// traffic gives the messages and the kilobytes of each kind in a second.
func (c *crowd) traffic(over time.Duration) string {
	var text strings.Builder
	for _, kind := range slices.Sorted(maps.Keys(c.bytes)) {
		fmt.Fprintf(&text, "%s %.0f, %.1f; ", strings.TrimPrefix(kind, "*wire."), float64(c.sent[kind])/over.Seconds(), float64(c.bytes[kind])/over.Seconds()/1000)
	}
	return text.String()
}
