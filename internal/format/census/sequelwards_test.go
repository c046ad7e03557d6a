package census_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

const outageBegan = 1_770_000_000_000 // in Unix milliseconds

var wardsOfPhones = []string{1: "A", 2: "B", 3: "C"}

// An outage is one patient's chart: what an earlier server had, and then what three wards' phones wrote without it.
type outage struct {
	listed       bool // in ward A; otherwise the chart is new
	before, made []event.Entry
}

var outagePatient = event.Entity{Type: "patient", Key: "P"}

func newOutage(listed bool) *outage {
	o := &outage{listed: listed}
	if listed {
		o.write(1, -time.Hour, "register", `{"ward":"A"}`)
		first := &o.made[0]
		first.Position, first.Counts, first.Stamped = event.Position{Term: 1, Seq: 1}, []uint32{1}, first.Time/1000
		o.before, o.made = o.made, nil
	}
	return o
}

func (o *outage) write(phone event.PhoneID, at time.Duration, kind, body string) *event.Entry {
	e := event.Entry{Stamped: (outageBegan + 20*time.Minute.Milliseconds()) / 1000}
	e.ID = event.ID{Phone: phone, Boot: 1, Counter: 1}
	for _, earlier := range slices.Concat(o.before, o.made) {
		if earlier.ID.Phone == phone {
			e.ID.Counter++
		}
	}
	e.Time, e.Kind, e.Body, e.Entities = outageBegan+at.Milliseconds(), kind, []byte(body), []event.Entity{outagePatient}
	e.Fields = e.Fields.WithCircumstances(event.NoServer | event.InTouch)
	if len(o.before) > 0 {
		e.Seen.All = event.Spans{{Term: 1, From: 1, To: 1}}
	}
	o.made = append(o.made, e)
	return &o.made[len(o.made)-1]
}

// lines stamps the writes an author at a time, and gives the wards by a sequel and by a fold of the whole chart.
func (o *outage) lines(t *testing.T, authors ...event.PhoneID) (early census.Line, folded []string) {
	t.Helper()
	base := &census.List{Header: census.Header{Held: event.Spans{{Term: 1, From: 1, To: 1}}}}
	if o.listed {
		base.Lines = []census.Line{{Entity: outagePatient, Wards: useOf(t, o.before).LineWards()}}
	}
	sequel := census.NewSequel(clinic.Care{}, base)
	chart := slices.Clone(o.before)
	for _, author := range authors {
		for _, e := range o.made {
			if e.ID.Phone == author {
				n := uint32(len(chart) - len(o.before) + 1)
				e.Position, e.Counts = event.Position{Term: 2, Seq: n}, []uint32{n}
				chart = append(chart, e)
				sequel.Add(&e, wardsOfPhones[author])
				sequel.Add(&e, wardsOfPhones[author])
			}
		}
	}
	list, err := sequel.Take(census.Edition{Term: 2, Number: 1}, nil, nil, nil, secret)
	if err != nil {
		t.Fatal(err)
	}
	early, _ = list.Find(outagePatient)
	return early, useOf(t, chart).Wards
}

func useOf(t *testing.T, chart []event.Entry) census.Use {
	t.Helper()
	read := func(event.Entity, event.Thinner) ([]event.Entry, error) { return slices.Clone(chart), nil }
	use, err := clinic.Care{}.NewJudge().Use(outagePatient, census.History{
		Stamps: read, Read: read, Wards: wardsOfPhones[1:], Ward: func(id event.ID) string { return wardsOfPhones[id.Phone] },
		Kin: func(e event.Entity) ([]event.Entity, error) { return []event.Entity{e}, nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	return use
}

// Every phone of a ward fetches each chart that is listed for it, and after a long outage most have a visiting doctor's record.
func TestAVisitingDoctorsWardIsNotGivenThePatient(t *testing.T) {
	for _, listed := range []bool{true, false} {
		for _, leaves := range []bool{true, false} {
			o := newOutage(listed)
			if !listed {
				o.write(1, time.Minute, "register", `{"ward":"A"}`)
			}
			visit := o.write(2, 2*time.Minute, "vitals", `{"pulse":80}`)
			visit.Fields = "" // its phone had yet to miss the server
			justOpened := o.write(1, 2*time.Minute, "vitals", `{"pulse":80}`)
			justOpened.Fields = justOpened.Fields.WithCircumstances(event.ClockUnchecked)
			if leaves {
				o.write(1, 3*time.Minute, "discharge", `{"outcome":"home"}`)
			}
			if line, _ := o.lines(t, 2, 1); !slices.Equal(line.Wards, []string{"A"}) {
				t.Errorf("listed before: %t; discharged: %t: the wards are %q", listed, leaves, line.Wards)
			}
		}
	}
}

func TestCareFromASlowClockThatHadTheDischargeMayBringThePatientBack(t *testing.T) {
	o := newOutage(true)
	o.write(1, 3*time.Minute, "discharge", `{"outcome":"home"}`)
	care := o.write(2, time.Minute, "triage", `{"category":"red"}`)
	care.Seen.All = care.Seen.All.Extend(event.Span{Term: 2, From: 1, To: 1})
	if line, folded := o.lines(t, 1, 2); !line.NeededBy("B") || !slices.Contains(folded, "B") {
		t.Errorf("the sequel has %q, and a fold %q", line.Wards, folded)
	}
}

func TestASequelHasEveryWardThatAFoldWouldGive(t *testing.T) {
	spared := 0
	for seed := range uint64(4000) {
		random := rand.New(rand.NewPCG(seed, 0))
		o := drawOutage(random)
		authors := []event.PhoneID{1, 2, 3}
		random.Shuffle(len(authors), func(i, j int) { authors[i], authors[j] = authors[j], authors[i] })
		early, folded := o.lines(t, authors...)
		if slices.ContainsFunc(folded, func(ward string) bool { return !early.NeededBy(ward) }) {
			t.Fatalf("seed %d: the sequel has %q, and a fold %q, of %+v", seed, early.Wards, folded, o.made)
		}
		if slices.ContainsFunc(o.made, func(e event.Entry) bool { return !early.NeededBy(wardsOfPhones[e.ID.Phone]) }) {
			spared++
		}
	}
	if spared == 0 {
		t.Error("no story left out an author's ward")
	}
}

// drawOutage has clocks that are wrong, with or without their phones' knowing, and records that are copied from paper.
func drawOutage(random *rand.Rand) *outage {
	o := newOutage(random.IntN(2) == 0)
	kinds := []string{"vitals", "vitals", "drug_dose", "triage", "note", "discharge", "discharge", "register", "move"}
	var skew [4]time.Duration
	var flags [4]event.Circumstances
	for phone := range skew {
		switch random.IntN(8) {
		case 0:
			skew[phone] = -5 * time.Minute
		case 1:
			skew[phone], flags[phone] = time.Duration(random.IntN(5)-2)*time.Hour, event.ClockUnchecked
		}
	}
	count := 2 + random.IntN(4)
	registersAt := random.IntN(2)
	for i := range count {
		phone, kind := event.PhoneID(1+random.IntN(3)), kinds[random.IntN(len(kinds))]
		if !o.listed && i == registersAt {
			kind = "register"
		}
		at := time.Duration(i+1)*time.Minute + skew[phone]
		fields := `"outcome":"home","category":"red"`
		if kind == "register" || kind == "move" {
			fields = fmt.Sprintf(`"ward":%q`, []string{"A", "A", "B", "", "theatre"}[random.IntN(5)])
		}
		if random.IntN(6) == 0 {
			given := time.UnixMilli(outageBegan).Add(at - time.Duration(random.IntN(60))*time.Minute)
			fields += fmt.Sprintf(`,"at":%q`, given.UTC().Format(time.RFC3339))
		}
		e := o.write(phone, at, kind, "{"+fields+"}")
		e.Fields = e.Fields.WithCircumstances(event.NoServer | event.InTouch | flags[phone])
		if i > 0 && random.IntN(2) == 0 {
			e.Fields = e.Fields.WithEdges(nil, []event.ID{o.made[random.IntN(i)].ID})
		}
	}
	return o
}
