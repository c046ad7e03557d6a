package clinictest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// A Writer records one write on the entities with some keys, as Story.Write takes them.
type Writer func(keys, kind, body string) event.ID

// A Ward draws what staff might write on a few wristbands: stays, deaths, drugs, blood, merges, splits, corrections
// and care from paper. Tests hold each shortcut through the fold to the full chart with it.
type Ward struct {
	// Keys are the wristbands.
	Keys []string

	random  *rand.Rand
	units   []string
	written []written
}

type written struct {
	id         event.ID
	keys, kind string
}

// NewWard has wristbands and units that no ward with another seed has.
func NewWard(seed uint64) *Ward {
	w := &Ward{random: rand.New(rand.NewPCG(seed, 35))}
	for i, letter := range []string{"P", "Q", "U"} {
		w.Keys = append(w.Keys, fmt.Sprint(letter, "-", seed))
		w.units = append(w.units, fmt.Sprintf("G1234%07d%d-E0336V00", seed, i))
	}
	return w
}

// Draw makes a story of one ward, in which four phones come and go and the server is sometimes replaced.
func Draw(seed uint64) (*Story, *Ward) {
	s, w := New(), NewWard(seed)
	s.PhoneWards = map[event.PhoneID]string{1: "A", 2: "A", 3: "B"}
	for range 3 + w.random.IntN(40) {
		phone := event.PhoneID(w.random.IntN(4))
		switch w.random.IntN(30) {
		case 0, 1:
			s.Offline(phone)
		case 2, 3, 4:
			delete(s.offline, phone)
		case 5:
			s.NewTerm()
		case 6, 7, 8:
			s.Now = s.Now.Add(time.Duration(w.random.IntN(20)) * time.Hour)
		}
		w.Step(s.Now, func(keys, kind, body string) event.ID { return s.Write(phone, keys, kind, "%s", body) })
	}
	return s, w
}

// Step writes one record.
func (w *Ward) Step(now time.Time, write Writer) {
	keys, kind, fields := w.draw()
	if w.random.IntN(5) == 0 {
		fields += fmt.Sprintf(`,"at":%d`, now.Add(-time.Duration(5+w.random.IntN(600))*time.Minute).UnixMilli())
	}
	w.written = append(w.written, written{write(keys, kind, "{"+fields+"}"), keys, kind})
}

func (w *Ward) pick(values ...string) string { return values[w.random.IntN(len(values))] }

// earlier picks a write of a kind, or of any if that is empty.
func (w *Ward) earlier(kind string) (written, bool) {
	some := slices.DeleteFunc(slices.Clone(w.written), func(one written) bool { return kind != "" && one.kind != kind })
	if len(some) == 0 {
		return written{}, false
	}
	return some[w.random.IntN(len(some))], true
}

func (w *Ward) draw() (keys, kind, fields string) {
	i := w.random.IntN(len(w.Keys))
	key := w.Keys[i]
	other := w.Keys[(i+1+w.random.IntN(len(w.Keys)-1))%len(w.Keys)]
	last, anyWritten := w.earlier("")
	switch n := w.random.IntN(20); {
	case n < 2 && anyWritten:
		return w.pick(last.keys, last.keys, last.keys, key), record.KindCorrection, fmt.Sprintf(`"target":%q`, last.id)
	case n == 2:
		return key + " " + other, record.KindMerge, fmt.Sprintf(`"into":%q`, other)
	case n == 3 && anyWritten && slices.Contains(w.Keys, last.keys) && last.keys != other:
		other = w.pick(other, other, strings.ToLower(other))
		return last.keys + " " + other, record.KindSplit, fmt.Sprintf(`"into":%q,"records":[%q]`, other, last.id)
	case n == 4:
		return w.pick(w.units...), record.KindBloodReceive, fmt.Sprintf(`"group":%q`, w.pick("O-", "A RhD positive"))
	case n == 5:
		return key + " " + w.pick(w.units...), record.KindTransfusion, `"volume_ml":250`
	case n < 11:
		return w.drawCare(key)
	}
	kind, fields = w.drawWhereabouts()
	return w.pick(key, key, key, key, strings.ToLower(key)), kind, fields
}

func (w *Ward) drawWhereabouts() (kind, fields string) {
	place := fmt.Sprintf(`"ward":%q,"bed":%q`, w.pick("A", "A", "B", "Theatre", "Mortuary"), w.pick("", "1", "2"))
	switch w.random.IntN(9) {
	case 0, 1, 2:
		return record.KindRegister, fmt.Sprintf(`"admit":true,%s,"name":%q,"sex":%q,"complaint":%q,"blood_group":%q`, place,
			w.pick("Omar", "Omar", "Omar Said", "", "Imani"), w.pick("male", "unknown"), w.pick("burn", "fever", ""), w.pick("", "", "O+", "A+"))
	case 3:
		return record.KindRegister, w.pick(`"age":30`, `"name":"Omar"`, `"clear":["complaint"]`)
	case 4, 5:
		return record.KindMove, place
	case 6:
		return record.KindTriage, fmt.Sprintf(`"category":%q`, w.pick("red", "yellow", "green"))
	}
	return record.KindDischarge, fmt.Sprintf(`"outcome":%q`, w.pick("home", "home", "transferred", "left", "died", "Deceased"))
}

func (w *Ward) drawCare(key string) (keys, kind, fields string) {
	drug := fmt.Sprintf(`"drug":%q`, w.pick("morphine", "Morphine sulfate", "amoxicillin"))
	order, ordered := w.earlier(record.KindOrder)
	switch n := w.random.IntN(10); {
	case n == 0 && ordered:
		return order.keys, record.KindOrder, fmt.Sprintf(`"stop":%q`, order.id)
	case n < 3 && ordered:
		return order.keys, record.KindDose, fmt.Sprintf(`%s,"order":%q`, drug, order.id)
	case n < 5:
		return key, record.KindOrder, drug + w.pick(`,"every_h":4`, `,"every_h":8`, "")
	case n == 5:
		return key, record.KindDose, drug + w.pick("", `,"given":false`)
	case n == 6:
		return key, record.KindAllergy, fmt.Sprintf(`"substance":%q`, w.pick("penicillin", "latex"))
	case n == 7:
		return key, record.KindSurgery, `"procedure":"washout"`
	}
	return key, record.KindVitals, fmt.Sprintf(`"pulse":%d`, 60+w.random.IntN(60))
}
