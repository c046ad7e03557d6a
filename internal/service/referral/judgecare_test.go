package referral

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// care is what a journey remembers of orders. Each course has its own indication, by which the judge knows it at every site.
type care struct {
	leftWith map[*hospital][]drugs.Order       // the orders that were open at the last discharge
	endings  map[*hospital]map[event.ID]string // the stops and refusals that each site knows of, with their courses
	decided  map[*hospital]map[string]bool     // the courses that staff have continued, retyped or declined
	takenIn  map[*hospital]time.Time           // when each last took in a file that was not stale
}

func TestDrawnJourneysCarryOrdersAndVitalSigns(t *testing.T) {
	drawJourneys(t, 50, (*journey).careStep, 372, 1018, 1647, 2507, 2772, 5701, 6426, 17152, 22204, 31029, 322007, 2002680, 2004664, 6005326, 7100351, 9203934, 9303319)
}

func (j *journey) careStep() {
	if j.care == nil {
		j.care = &care{
			map[*hospital][]drugs.Order{}, map[*hospital]map[event.ID]string{j.a: {}, j.b: {}, j.c: {}},
			map[*hospital]map[string]bool{j.a: {}, j.b: {}, j.c: {}}, map[*hospital]time.Time{},
		}
	}
	h := drawn(j, j.sites...)
	key := j.keys[h]
	if key == "" {
		return
	}
	j.wait(drawn(j, 0, time.Minute, 20*time.Minute, 5*time.Hour))
	p := h.chart(key)
	switch choice := j.random.IntN(16); {
	case choice < 3:
		j.postCare(h, p)
	case choice < 4 && len(j.mail) > 0:
		j.deliver(j.random.IntN(len(j.mail)), drawn(j, j.sites...))
	case p.Discharged != "" && choice > 4:
	case p.Discharged != "":
		j.record(h, key, "register", `{"admit":true,"stay":"new"}`)
	case choice < 6:
		j.record(h, key, "vitals", drawn(j, `{"pulse":1%02d,"spo2":80}`, `{"pulse":60,"temp":37.%02d}`, `{"weight":70.%02d}`), len(j.steps))
	case choice < 7:
		j.transfer(h, p)
	default:
		j.treat(h, p)
	}
}

// postCare makes a file, sometimes while a nurse's phone is silent.
func (j *journey) postCare(h *hospital, p *clinic.Patient) {
	orders := j.care.leftWith[h]
	if p.Discharged == "" {
		orders = openOrders(p)
	}
	if j.random.IntN(6) == 0 {
		h.losePhone()
	}
	j.post(posted{from: h, chart: p, orders: drugs.Doubted(orders, h.doubt), endings: maps.Clone(j.care.endings[h])})
	h.doubt = record.Doubt{}
}

// transfer discharges the patient. It first tries a discharge from paper that is dated before the last file came.
func (j *journey) transfer(h *hospital, p *clinic.Patient) {
	if at := j.care.takenIn[h].Add(-time.Hour).UnixMilli(); at > p.LastStay.Arrived {
		slip := j.record(h, p.Key, "discharge", `{"outcome":"transferred","at":%d}`, at)
		h.expect("on a board, since his file came after he left", h.chart(p.Key).InCare(), true)
		j.record(h, p.Key, "correction", `{"target":"%s"}`, slip)
	}
	j.care.leftWith[h] = openOrders(p)
	j.record(h, p.Key, "discharge", `{"outcome":"transferred"}`)
}

func (j *journey) treat(h *hospital, p *clinic.Patient) {
	open, received, n := openOrders(p), ReceivedBy(p), len(j.steps)
	switch choice := j.random.IntN(10); {
	case choice < 5 && received != nil && len(received.Offers) > 0:
		j.decide(h, drawn(j, received.Offers...))
	case choice < 7 && len(open) > 0:
		j.record(h, p.Key, "drug_dose", `{"order":"%s","given":%t,"note":"dose %d"}`, drawn(j, open...).ID, j.random.IntN(4) > 0, n)
	case choice == 7 && len(open) > 0:
		o := drawn(j, open...)
		j.care.endings[h][j.record(h, p.Key, "drug_order", `{"stop":"%s"}`, o.ID)] = o.Indication
	case choice == 8:
		j.record(h, p.Key, "drug_dose", `{"drug":"insulin","dose":"1 unit","order":"none","note":"dose %d"}`, n)
	default:
		j.record(h, p.Key, "drug_order", drawn(j,
			`{"drug":"insulin","dose":"%d units","every_h":24,"indication":"course %[1]d"}`,
			`{"drug":"insulin","dose":"%d units","every_h":48,"indication":"course %[1]d"}`,
			`{"drug":"heparin","rate":"%d units/h","indication":"course %[1]d"}`), n+2)
	}
}

func (j *journey) decide(h *hospital, offer Offer) {
	course, key := gjson.GetBytes(offer.Body, "indication").Str, j.keys[h]
	j.care.decided[h][course] = true
	switch j.random.IntN(6) {
	case 0:
		j.care.endings[h][j.record(h, key, "acknowledge", `{"alert":%q,"declined":%q}`, offer.Origin, course)] = course
	case 1:
		j.record(h, key, "drug_order", "%s", withField(offer.Body, record.FieldCourse, ""))
	default:
		j.record(h, key, "drug_order", `{"continues":%q,%s`, offer.Origin, offer.Body[1:])
	}
}

func openOrders(p *clinic.Patient) []drugs.Order {
	return slices.DeleteFunc(slices.Clone(p.Orders), func(o drugs.Order) bool { return !o.Open() })
}

func isOf(course string) func(drugs.Order) bool {
	return func(o drugs.Order) bool { return o.Indication == course }
}

// offered gives the indication, or else the drug, of each of a chart's offers.
func offered(p *clinic.Patient) (names []string) {
	for _, offer := range cmp.Or(ReceivedBy(p), &Received{}).Offers {
		names = append(names, record.Draft(record.KindOrder, offer.Body).Field("indication", "drug"))
	}
	return names
}

// judgeCare compares the receiver's vital signs and orders with the sender's, after a file that is not stale.
func (j *journey) judgeCare(file posted, to *hospital, before, got *clinic.Patient) {
	j.care.takenIn[to] = to.Now
	j.judgeSigns(file.chart, before, got)
	for id, course := range file.endings {
		for _, o := range openOrders(got) {
			raised := slices.ContainsFunc(got.Alerts, func(a record.Alert) bool { return slices.Contains(a.Events, o.ID) })
			if j.care.endings[to][id] == "" && o.Indication == course && !slices.ContainsFunc(file.orders, isOf(course)) && !raised {
				j.t.Errorf("%s was ended, and is open with no alert", course)
			}
		}
		j.care.endings[to][id] = course
	}
	for _, sent := range file.orders {
		course := sent.Indication
		ended := slices.Contains(slices.Collect(maps.Values(j.care.endings[to])), course)
		if !ended && !j.care.decided[to][course] && !slices.Contains(offered(got), course) && !slices.ContainsFunc(openOrders(got), isOf(course)) {
			j.t.Errorf("%s is forgotten", course)
		}
	}
	for _, offer := range cmp.Or(ReceivedBy(got), &Received{}).Offers {
		i := slices.IndexFunc(file.orders, func(o drugs.Order) bool { return idOf(file.from.server.Site).origin(o.ID) == offer.Origin })
		if i >= 0 && j.random.IntN(2) == 0 {
			j.judgeContinued(file, file.orders[i], to, offer)
		}
	}
}

// judgeSigns wants the later of the sender's reading of each sign and the receiver's own.
func (j *journey) judgeSigns(sent, before, got *clinic.Patient) {
	candidates := sent.Signs
	if before.Discharged == "" {
		candidates = slices.Concat(candidates, before.Signs)
	}
	for _, want := range candidates {
		if !slices.ContainsFunc(got.Signs, func(s clinic.Sign) bool { return s.Name == want.Name && (s.At > want.At || s.Value == want.Value) }) {
			j.t.Errorf("the reading %v is lost: the chart has %v", want, got.Signs)
		}
	}
}

// judgeContinued continues an order, which must then stand as at the sender unless the receiver knows of something more.
func (j *journey) judgeContinued(file posted, sent drugs.Order, to *hospital, offer Offer) {
	j.care.decided[to][sent.Indication] = true
	shown := must(NextDose(to.site(), j.keys[to], offer.Origin, to.Now.UnixMilli()))
	if len(j.steps)%2 == 0 && !offer.InDoubt { // staff confirm the time that they are shown, as no program does
		offer.Body = withField(offer.Body, record.FieldNextDose, shown)
	}
	id := j.record(to, j.keys[to], "drug_order", `{"continues":%q,%s`, offer.Origin, offer.Body[1:])
	p := to.chart(j.keys[to])
	got := p.Orders[slices.IndexFunc(p.Orders, func(o drugs.Order) bool { return o.ID == id })]
	if got.Shape == drugs.Scheduled {
		to.expect("the next dose that staff were shown", shown, cmp.Or(got.DueAt, got.ExpectedAt))
	}
	notes := func(p *clinic.Patient) map[string]bool {
		all := map[string]bool{}
		for _, r := range p.Timeline {
			all[r.Field("note", "record.note")] = true
		}
		return all
	}
	if !maps.Equal(notes(p), notes(file.chart)) || len(j.care.endings[to]) > len(file.endings) {
		return
	}
	state := func(o drugs.Order) string {
		return fmt.Sprint("wanted ", o.DueState != drugs.DueNo, " from ", cmp.Or(o.DueAt, o.ExpectedAt), ", running ", o.RunningRate)
	}
	to.expect(sent.Indication, state(got), state(sent))
	if sent.DosesUnknown && !got.DosesUnknown {
		j.t.Errorf("%s was in doubt at the sender, and is not here", sent.Indication)
	}
}
