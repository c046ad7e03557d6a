package clinic

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// drawReadings makes a chart with holes, corrections of earlier and later entries, and clocks that are wrong both ways.
func drawReadings(r *rand.Rand, n int) (entries []event.Entry) {
	id := func(i int) event.ID { return event.ID{Phone: event.PhoneID(1 + i%3), Boot: 1, Counter: uint32(i + 1)} }
	for i := range n {
		term := event.Term(1 + i/70)
		e := event.Entry{Position: event.Position{Term: term, Seq: uint32(i + 1)}, Stamped: 1e9 + int64(i)*600}
		e.ID, e.Kind, e.Body = id(i), "reading", []byte(`{}`)
		e.Time = e.Stamped*1000 + []int64{0, 0, 1e7, -1e7, -1e9}[r.IntN(5)]
		if r.IntN(3) == 0 {
			e.Seen.All = event.Spans{{Term: term, From: 1, To: uint32(1 + r.IntN(i+1))}}
		}
		switch r.IntN(20) {
		case 0:
			e.Body = nil
		case 1, 2:
			e.Kind, e.Body = record.KindCorrection, fmt.Appendf(nil, `{"target":%q}`, id(r.IntN(n)))
		}
		entries = append(entries, e)
	}
	return entries
}

// inPages shows a thinner one chain, some entries at a time, and notes the most weight that was in hand.
func inPages(of event.Entity, whole []event.Entry, pageSize int, peak *int) event.ChartReader {
	return func(entity event.Entity, thin event.Thinner) (kept []event.Entry, _ error) {
		if entity != of {
			return nil, nil
		}
		for page := range slices.Chunk(whole, pageSize) {
			kept = thin(append(kept, page...))
			weight := 0
			for i := range kept {
				weight += kept[i].Weight()
			}
			*peak = max(*peak, weight)
		}
		return kept, nil
	}
}

func wholly(entries []event.Entry) Site {
	return Site{Read: func(event.Entity) ([]event.Entry, error) { return entries, nil }}
}

func TestAnAbridgedTimelineEndsAsTheWholeOneDoes(t *testing.T) {
	fridge := event.Entity{Type: "fridge", Key: "F"}
	end := func(site Site, last int) (lines []string, holes int) {
		timeline, _ := site.Timeline(fridge)
		for _, r := range timeline[len(timeline)-last:] {
			lines = append(lines, fmt.Sprint(r.ID, r.Struck, r.Written()))
		}
		return lines, len(slices.DeleteFunc(timeline, func(r *record.Record) bool { return !r.Missing }))
	}
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		whole := drawReadings(r, 200)
		last := r.IntN(20)
		site, allowance := Site{}.Within(inPages(fridge, whole, 1+r.IntN(60), new(0)), Need{Weight: 30_000, Lines: last})
		got, holesKept := end(site, last)
		want, holes := end(wholly(whole), last)
		if !slices.Equal(got, want) || allowance.Omitted(fridge.Type) < 100 {
			t.Fatalf("seed %d: without %d entries it gives %q, want %q", seed, allowance.Omitted(fridge.Type), got, want)
		}
		if allowance.Enough() != (holesKept == holes) {
			t.Fatalf("seed %d: enough is %v", seed, allowance.Enough())
		}
	}
}

var monitored = event.Entity{Type: record.PatientType, Key: "P"}

// drawStay turns most of some readings into vital signs, a few of them rare or backdated, and the rest into other care.
func drawStay(r *rand.Rand, n int) []event.Entry {
	entries := drawReadings(r, n)
	for i := range entries {
		e := &entries[i]
		e.Entities = []event.Entity{monitored}
		var body string
		switch x := r.IntN(200); {
		case e.Kind == record.KindCorrection && r.IntN(10) == 0:
			continue
		case x < 2:
			e.Kind, body = record.KindVitals, fmt.Sprintf(`{"temp":%d}`, 35+r.IntN(6))
		case x < 6:
			e.Kind, body = record.KindVitals, fmt.Sprintf(`{"pulse":%d,"at":%d}`, r.IntN(200), e.Time-r.Int64N(1e8))
		case x < 7:
			e.Kind, body = record.KindOrder, `{"drug":"ketamine","every_h":4}`
		case x < 12:
			e.Kind, body = record.KindDose, `{"drug":"ketamine"}`
		case x < 13:
			e.Kind, body = record.KindMove, fmt.Sprintf(`{"ward":%d}`, r.IntN(3))
		case x < 14:
			e.Kind, body = record.KindTriage, fmt.Sprintf(`{"category":%q}`, []string{"red", "green"}[r.IntN(2)])
		case x < 50:
			e.Kind, body = []string{record.KindNote, "photo"}[x%2], `{"text":"seen"}`
		default:
			e.Kind, body = record.KindVitals, fmt.Sprintf(`{"pulse":%d}`, r.IntN(200))
		}
		if e.Body != nil {
			e.Body = []byte(body)
		}
	}
	return entries
}

func TestAnAbridgedChartFoldsToTheSameState(t *testing.T) {
	const weight = 400_000
	state := func(site Site) string {
		p, _ := site.Patient(monitored.Key)
		p.Timeline = nil
		text, _ := json.Marshal(p)
		return string(text)
	}
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 1))
		whole := drawStay(r, 3000)
		peak := 0
		site, allowance := Site{}.Within(inPages(monitored, whole, 1+r.IntN(300), &peak), Need{Weight: weight})
		if got, want := state(site), state(wholly(whole)); got != want {
			t.Fatalf("seed %d: got\n%s\nwant\n%s", seed, got, want)
		}
		if allowance.Omitted(record.PatientType) < 1500 || peak > weight*3/2 {
			t.Fatalf("seed %d: %d were left out, and the peak was %d", seed, allowance.Omitted(record.PatientType), peak)
		}
	}
}

func TestAChartThatCannotFitSaysSoAndKeepsItsAllergies(t *testing.T) {
	const weight = 100_000
	whole := drawReadings(rand.New(rand.NewPCG(1, 2)), 3000)
	for i := range whole {
		whole[i].Entities, whole[i].Kind, whole[i].Body = []event.Entity{monitored}, record.KindDose, []byte(`{"drug":"ketamine"}`)
	}
	whole[5].Kind, whole[5].Body = record.KindAllergy, []byte(`{"substance":"latex"}`)
	peak := 0
	site, allowance := Site{}.Within(inPages(monitored, whole, 100, &peak), Need{Weight: weight})
	sum, _ := site.Summary(monitored.Key)
	if !allowance.Cut() || allowance.Enough() || peak > weight*3/2 || sum.Records != len(whole) || len(sum.Allergies) != 1 ||
		sum.Alerts[len(sum.Alerts)-1].Kind != record.AlertTooLarge {
		t.Errorf("the peak was %d, for %d records and allergies %v", peak, sum.Records, sum.Allergies)
	}
}

func TestAnAbridgedChartKeepsTheResultsThatAreAwaited(t *testing.T) {
	patient := event.Entity{Type: "patient", Key: "P"}
	var whole []event.Entry
	add := func(kind, body string) {
		n := uint32(len(whole) + 1)
		e := event.Entry{Position: event.Position{Term: 1, Seq: n}, Stamped: 1e9 + int64(n)}
		e.ID, e.Kind, e.Body, e.Time, e.Entities = event.ID{Phone: 1, Boot: 1, Counter: n}, kind, []byte(body), e.Stamped*1000, []event.Entity{patient}
		whole = append(whole, e)
	}
	add("register", `{"admit":true}`)
	add("note", `{"text":"arrived"}`)
	add("task", `{"task":"xray"}`)
	add("lab_panel", `{"potassium":"7.5 mmol/L","critical":["potassium"]}`)
	add("xray_report", fmt.Sprintf(`{"study":"Chest","request":%q}`, whole[2].ID))
	for range 2000 {
		add("note", `{"text":"resting"}`)
	}
	site, allowance := Site{}.Within(inPages(patient, whole, 100, new(0)), Need{Weight: 30_000, Lines: 5})
	p, err := site.Patient("P")
	if err != nil || allowance.Omitted(patient.Type) == 0 {
		t.Fatalf("nothing was left out: %v", err)
	}
	if !slices.ContainsFunc(p.Alerts, func(a record.Alert) bool { return a.Kind == record.AlertCritical }) || len(p.Open.Recorded) > 0 {
		t.Errorf("its alerts are %v, and its open tasks %v", p.Alerts, p.Open.Recorded)
	}
}

func TestAChartThatCannotFitDoesNotCallAWholeReferralCut(t *testing.T) {
	for _, whole := range []bool{true, false} {
		chain := drawReadings(rand.New(rand.NewPCG(1, 2)), 3000)
		for i := range chain {
			chain[i].Entities, chain[i].Kind, chain[i].Body = []event.Entity{monitored}, record.KindDose, []byte(`{"drug":"ketamine"}`)
		}
		chain[0].Kind, chain[0].Body = record.KindRegister, fmt.Appendf(nil, `{"admit":true,"referred_record":"A:1%s@5"}`, record.Arrival)
		if whole {
			chain[1].Kind, chain[1].Body = record.KindReferralReceived, fmt.Appendf(nil, `{"referred_record":"A:1%s/5"}`, record.Arrival)
		}
		site, allowance := Site{}.Within(inPages(monitored, chain, 100, new(int)), Need{Weight: 100_000})
		if sum, _ := site.Summary(monitored.Key); !allowance.Cut() || record.HasCutReferral(sum.Alerts) == whole {
			t.Errorf("the referral is whole: %t, and there are %d alerts", whole, len(sum.Alerts))
		}
	}
}
