package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"lifeboat/check/record"
)

// patients is how many charts the load writes to and reads.
const patients = 150

// oddBodies are valid, and must come back byte for byte. Each takes a number.
var oddBodies = []string{
	`{ "spaced" :	[ %d , 2 ] }`,
	`{"z":%d,"a":1,"z":"the same key twice"}`,
	`{"n":%d,"numbers":[1.0,1e400,-0,0.10,123456789012345678901234567890]}`,
	`{"n":%d,"escapes":"\u0000\ud83d\ude91\ud800\/\u00E9\"\\","raw":"é 救护 🚑 <b>&"}`,
	`{"n":%d,"":{"":[[[[[[{}]]]]]]},"null":null}`,
	`{"n":%d,"text":"=cmd()|'; DROP TABLE x; --"}`,
}

// badBodies must be refused.
var badBodies = []string{`[1]`, `"text"`, `{"open":`, `{"a":1}}`, `{"a":"` + "\xff" + `"}`}

// A Load draws writes from a seed.
type Load struct {
	random *rand.Rand
	last   Write
}

// NewLoad makes a load.
func NewLoad(seed uint64) *Load {
	l := &Load{random: rand.New(rand.NewPCG(seed, 0))}
	l.last = l.fresh()
	return l
}

// Next draws a write. A few repeat the last one's form, a few equal it without being it, and a few are malformed.
func (l *Load) Next() Write {
	switch draw := l.random.IntN(100); {
	case draw < 1:
		w := NewWrite(l.Patient(), "note", badBodies[l.random.IntN(len(badBodies))])
		w.Bar = record.Malformed
		return w
	case draw < 4:
		twin := NewWrite(l.last.Entity, l.last.Kind, string(l.last.Body))
		twin.Also = l.last.Also
		return twin
	case draw < 12 && l.last.Form:
		return l.last
	}
	l.last = l.fresh()
	return l.last
}

// Patient draws a patient.
func (l *Load) Patient() Entity { return Patient(fmt.Sprintf("P-%d", l.random.IntN(patients))) }

func (l *Load) fresh() Write {
	kind, body := l.content()
	w := NewWrite(l.Patient(), kind, fmt.Sprintf(body, l.random.Int64N(1<<50)))
	w.Form = l.random.IntN(2) == 0
	if l.random.IntN(10) == 0 {
		w.Also = []Entity{{"bed", fmt.Sprintf("Bay é %d", l.random.IntN(20))}}
	}
	return w
}

func (l *Load) content() (kind, body string) {
	switch l.random.IntN(8) {
	case 0:
		return "triage", `{"category":"` + []string{"red", "yellow", "green"}[l.random.IntN(3)] + `","n":%d}`
	case 1:
		return "allergy", `{"substance":"` + []string{"latex", "penicillin"}[l.random.IntN(2)] + `","n":%d}`
	case 2:
		return "drug_dose", `{"drug":"ketamine","dose":"20 mg","n":%d}`
	case 3:
		return "a kind of its own", oddBodies[l.random.IntN(len(oddBodies))]
	default:
		return "note", `{"text":"Seen on the round, no change.","n":%d}`
	}
}

// Repeat calls do about rate times a second, one call at a time, until ctx ends.
func Repeat(ctx context.Context, rate float64, do func()) {
	if rate > 0 {
		for ticks := time.Tick(time.Duration(float64(time.Second) / rate)); ctx.Err() == nil; <-ticks {
			do()
		}
	}
	<-ctx.Done()
}
