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
	"lifeboat/internal/clinic/drugs"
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
	known  map[*hospital]map[int]bool // the files that each has taken in, or that the sender of one of those had
	care   *care                      // nil in a story without orders and vital signs
	steps  []string
}

type posted struct {
	Contents
	from    *hospital
	chart   *clinic.Patient
	knew    map[int]bool        // the files that were known to its sender
	orders  []drugs.Order       // those that were open there
	endings map[event.ID]string // the stops and refusals that were known there
}

func TestDrawnJourneysKeepOneTrueChart(t *testing.T) {
	drawJourneys(t, 40, func(j *journey) { j.step("tourniquet") })
}

func TestDrawnJourneysWithTasksThatEndWithTheirStay(t *testing.T) {
	drawJourneys(t, 40, func(j *journey) { j.step("other") }, 227382, 229208)
}

// drawJourneys plays the seeds that the flags ask for, and some that once failed.
func drawJourneys(t *testing.T, steps int, step func(*journey), seeds ...uint64) {
	for n := range *journeys {
		seeds = append(seeds, *firstJourney+n)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, _ := newRegion(t)
			j := &journey{region: r, t: t, random: rand.New(rand.NewPCG(seed, 0)), sites: r.all()[:2+seed%2], keys: map[*hospital]string{r.a: "P"}}
			j.known = map[*hospital]map[int]bool{r.a: {}, r.b: {}, r.c: {}}
			for _, h := range j.sites[1:] {
				if j.random.IntN(2) == 0 {
					r.write(h, "P", "register", `{"name":"Stranger","admit":true}`)
				}
			}
			for len(j.steps) < steps && !t.Failed() {
				step(j)
			}
			if t.Failed() {
				t.Log(strings.Join(j.steps, "\n"))
			}
		})
	}
}

func drawn[T any](j *journey, of ...T) T { return of[j.random.IntN(len(of))] }

func (j *journey) step(taskKind string) {
	h := drawn(j, j.sites...)
	key, n := j.keys[h], len(j.steps)
	if key == "" {
		return
	}
	j.wait(drawn(j, 0, time.Minute, 20*time.Minute))
	p := h.chart(key)
	write := func(kind, body string, args ...any) { j.record(h, key, kind, body, args...) }
	switch choice := j.random.IntN(16); {
	case choice < 5:
		j.post(posted{from: h, chart: p})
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
		write("task", `{"task":%q,"text":"limb %d"}`, taskKind, n)
	case choice == 11 && len(p.Open.Recorded) > 0:
		task := drawn(j, p.Open.Recorded...)
		write("task", `{"task":%q,"done":"%s","text":%q}`, taskKind, task.Record, task.Text)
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

// record writes a record, as one step.
func (j *journey) record(h *hospital, keys, kind, body string, args ...any) event.ID {
	id := j.write(h, keys, kind, body, args...)
	j.steps = append(j.steps, fmt.Sprintf("%s %s %s %s %s", h.server.SiteName, keys, kind, fmt.Sprintf(body, args...), id))
	return id
}

// post makes a file, and delivers it somewhere.
func (j *journey) post(file posted) {
	j.wait(time.Minute)
	c, err := file.from.gather(j.keys[file.from])
	if j.steps = append(j.steps, fmt.Sprint(file.from.server.SiteName, " makes file ", len(j.mail), " ", err)); phrase.IsRefusal(err) {
		return
	}
	file.Contents, file.knew = must(c, err), maps.Clone(j.known[file.from])
	j.mail = append(j.mail, file)
	j.deliver(len(j.mail)-1, drawn(j, j.sites...))
}

// counting gives the records of a chart's allergies, doses and open tasks, by their texts.
func counting(p *clinic.Patient) map[string][]event.ID {
	facts := map[string][]event.ID{}
	for _, a := range p.Allergies {
		facts[a.Substance] = append(facts[a.Substance], a.ID)
	}
	for _, d := range p.Doses {
		if d.Drug == "morphine" { // the others are under orders, and judgeCare follows those
			facts[d.Dose] = append(facts[d.Dose], d.ID)
		}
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
	in := must(Plan(Receiver{Site: to.site(), Key: to.server.Site, Knows: func(string) bool { return knows }, Now: to.Now.UnixMilli()}, file.Contents))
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
	stale := false
	for m := range j.known[to] {
		stale = stale || m >= n && j.mail[m].from == file.from
	}
	if stale {
		state := func(p *clinic.Patient) []any {
			return []any{p.BloodGroup, p.Triage, p.Discharged, counting(p), p.Signs, offered(p)}
		}
		to.expect(fmt.Sprint("after a stale file wrote ", len(to.Entries)-records), state(p), state(before))
	} else {
		j.judge(file.chart, before, p)
	}
	if j.care != nil && !stale {
		j.judgeCare(file, to, before, p)
	}
	j.known[to][n] = true
	maps.Copy(j.known[to], file.knew)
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
