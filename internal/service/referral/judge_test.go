package referral

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

var (
	journeys     = flag.Uint64("journeys", 150, "how many stories of referrals to draw")
	firstJourney = flag.Uint64("first-journey", 0, "the seed of the first")
)

// A journey is a drawn story in which one patient's files pass between sites in any order. Each fact has its own text,
// so the judge needs no origins.
type journey struct {
	region
	t      *testing.T
	random *rand.Rand
	sites  []*hospital
	keys   map[*hospital]string // the patient's wristband at each
	mail   []posted
	steps  []string
}

type posted struct {
	Contents
	from  *hospital
	chart *clinic.Patient
	taken map[*hospital]bool
}

func TestDrawnJourneysKeepOneTrueChart(t *testing.T) {
	for n := range *journeys {
		seed := *firstJourney + n
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, _ := newRegion(t)
			j := &journey{region: r, t: t, random: rand.New(rand.NewPCG(seed, 0)), sites: r.all()[:2+seed%2], keys: map[*hospital]string{r.a: "P"}}
			for _, h := range j.sites[1:] {
				if j.random.IntN(2) == 0 {
					r.write(h, "P", "register", `{"name":"Stranger","admit":true}`)
				}
			}
			for len(j.steps) < 40 && !t.Failed() {
				j.step()
			}
			if t.Failed() {
				t.Log(strings.Join(j.steps, "\n"))
			}
		})
	}
}

func drawn[T any](j *journey, of ...T) T { return of[j.random.IntN(len(of))] }

func (j *journey) step() {
	h := drawn(j, j.sites...)
	key, n := j.keys[h], len(j.steps)
	if key == "" {
		return
	}
	j.wait(drawn(j, 0, time.Minute, 20*time.Minute))
	p := h.chart(key)
	write := func(kind, body string, args ...any) {
		j.steps = append(j.steps, fmt.Sprintf("%s %s %s %s %s", h.server.SiteName, key, kind, fmt.Sprintf(body, args...), j.write(h, key, kind, body, args...)))
	}
	switch choice := j.random.IntN(16); {
	case choice < 5:
		j.wait(time.Minute)
		c, err := h.gather(key)
		if j.steps = append(j.steps, fmt.Sprint(h.server.SiteName, " makes file ", len(j.mail), " ", err)); phrase.IsRefusal(err) {
			return
		}
		j.mail = append(j.mail, posted{must(c, err), h, p, map[*hospital]bool{}})
		j.deliver(len(j.mail)-1, drawn(j, j.sites...))
	case choice < 7 && len(j.mail) > 0:
		j.deliver(j.random.IntN(len(j.mail)), drawn(j, j.sites...))
	case p.Discharged != "":
		write("register", `{"admit":true,"stay":"new"}`)
	case choice == 7:
		write("triage", `{"category":%q}`, drawn(j, "red", "yellow", "green"))
	case choice == 8:
		write("register", `{"blood_group":%q}`, drawn(j, "A+", "O+", "B-"))
	case choice == 9:
		write("drug_dose", `{"drug":"morphine","dose":"%d mg"}`, n+1)
	case choice == 10:
		write("task", `{"task":"tourniquet","text":"limb %d"}`, n)
	case choice == 11 && len(p.Open.Recorded) > 0:
		task := drawn(j, p.Open.Recorded...)
		write("task", `{"task":"tourniquet","done":"%s","text":%q}`, task.Record, task.Text)
	case choice == 12 && len(counting(p)) > 0:
		facts := counting(p)
		write("correction", `{"target":"%s"}`, facts[drawn(j, slices.Sorted(maps.Keys(facts))...)][0])
	case choice == 13:
		write("discharge", `{"outcome":"transferred"}`)
	case choice == 14 && j.random.IntN(2) == 0:
		j.keys[h] = fmt.Sprint("N", n)
		key += " " + j.keys[h]
		write("merge", `{"into":%q}`, j.keys[h])
	default:
		write("allergy", `{"substance":"nut %d"}`, n)
	}
}

// counting gives the records of a chart's allergies, doses and open tasks, by their texts.
func counting(p *clinic.Patient) map[string][]event.ID {
	facts := map[string][]event.ID{}
	for _, a := range p.Allergies {
		facts[a.Substance] = append(facts[a.Substance], a.ID)
	}
	for _, d := range p.Doses {
		facts[d.Dose] = append(facts[d.Dose], d.ID)
	}
	for _, task := range p.Open.Recorded {
		facts[task.Text] = append(facts[task.Text], task.Record)
	}
	return facts
}

// ended gives the texts that a chart shows as struck, and those that it shows as done.
func ended(p *clinic.Patient) (struck, done map[string]bool) {
	struck, done = map[string]bool{}, map[string]bool{}
	for _, r := range p.Timeline {
		if r.Struck {
			struck[r.Field("substance", "dose", "text")] = true
		} else if r.Field("done", "record.done") != "" {
			done[r.Field("text", "record.text")] = true
		}
	}
	return struck, done
}

func (j *journey) deliver(n int, to *hospital) {
	file := j.mail[n]
	if file.from == to {
		return
	}
	j.wait(time.Minute)
	knows, records := j.random.IntN(4) > 0, len(to.Entries)
	in := must(Plan(Receiver{to.site(), to.server.Site, func(string) bool { return knows }}, file.Contents))
	before := to.chart(in.Patient)
	to.carryOut(in, event.PhoneID(20+slices.Index(j.sites, to)))
	j.steps = append(j.steps, fmt.Sprint(to.server.SiteName, " takes in file ", n, " as ", in.Patient))
	p := to.chart(in.Patient)
	if p.Name != "Omar" || j.keys[to] != "" && !slices.Contains(p.Keys, j.keys[to]) {
		j.t.Errorf("it went to %s, %v, and his chart is %s", p.Name, p.Keys, j.keys[to])
	}
	j.keys[to] = in.Patient
	for text, ids := range counting(p) {
		if len(ids) > 1 {
			j.t.Errorf("%s counts twice", text)
		}
	}
	if before.BloodGroup != "" && p.BloodGroup != before.BloodGroup && !hasAlert(p, record.AlertGroup) && !hasAlert(p, record.AlertReferral) {
		j.t.Errorf("%s became %s in silence", before.BloodGroup, p.BloodGroup)
	}
	if slices.ContainsFunc(j.mail[n:], func(later posted) bool { return later.from == file.from && later.taken[to] }) {
		state := func(p *clinic.Patient) []any { return []any{p.BloodGroup, p.Triage, p.Discharged, counting(p)} }
		to.expect(fmt.Sprint("after a stale file wrote ", len(to.Entries)-records), state(p), state(before))
	} else {
		j.judge(file.chart, before, p)
	}
	file.taken[to] = true
}

func hasAlert(p *clinic.Patient, kind string) bool {
	return slices.ContainsFunc(p.Alerts, func(a record.Alert) bool { return a.Kind == kind })
}

// judge compares the receiver's chart with the sender's, after the sender's newest file.
func (j *journey) judge(sent, before, got *clinic.Patient) {
	if got.Discharged != "" {
		j.t.Error("he stays discharged")
	}
	here, there := counting(got), counting(sent)
	struck, done := ended(got)
	for text := range there {
		if here[text] == nil && !struck[text] && !done[text] {
			j.t.Errorf("%s is forgotten", text)
		}
	}
	struck, done = ended(sent)
	for text, ids := range here {
		raised := slices.ContainsFunc(got.Alerts, func(a record.Alert) bool { return slices.Contains(a.Events, ids[0]) })
		if (struck[text] || done[text]) && there[text] == nil && !raised {
			j.t.Errorf("%s stands with no alert", text)
		}
	}
	// The receiver may keep another value only if it had the sender's before, and has moved on.
	had := func(field, value string) bool {
		return value == "" || slices.ContainsFunc(before.Timeline, func(r *record.Record) bool { return r.Field(field, "record."+field) == value })
	}
	if got.BloodGroup != sent.BloodGroup && !hasAlert(got, record.AlertGroup) && !had("blood_group", sent.BloodGroup) {
		j.t.Errorf("the group is %q, and the sender's %q", got.BloodGroup, sent.BloodGroup)
	}
	want := sent.Triage.Category
	if got.Triage.Category != want && !got.Triage.Disputed && (got.Triage.Category == "" || !had("category", want) && got.Triage.Time < sent.Triage.Time) {
		j.t.Errorf("the triage is %q, and the sender's %q", got.Triage.Category, want)
	}
}
