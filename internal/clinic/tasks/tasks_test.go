package tasks_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

// A ward has one patient, whose chart is read through the whole fold.
type ward struct {
	*clinictest.Story
	t       *testing.T
	arrived time.Time
}

func newWard(t *testing.T) *ward {
	w := &ward{Story: clinictest.New(), t: t}
	w.arrived = w.Now
	w.write("register", `{"admit":true,"ward":"A"}`)
	return w
}

func (w *ward) write(kind, body string, args ...any) event.ID {
	return w.Write(1, "P", kind, body, args...)
}

// expect compares the tasks, each with how long after the arrival it is due. A question mark stands for a default.
func (w *ward) expect(want string) {
	w.t.Helper()
	sum, err := clinic.Site{Read: w.Read}.Summary("P")
	var got []string
	for _, task := range sum.Tasks() {
		hours := time.UnixMilli(task.Due).Sub(w.arrived).Round(30 * time.Minute).Hours()
		got = append(got, fmt.Sprintf("%s %vh%s", task.Kind, hours, map[bool]string{true: "?"}[task.ByDefault]))
	}
	if strings.Join(got, ", ") != want || err != nil {
		w.t.Errorf("got %q (%v), want %q", got, err, want)
	}
}

func TestObservationsGoByTheIntervalGivenOrElseByTriage(t *testing.T) {
	w := newWard(t)
	w.expect("observations 12h?")
	w.write("triage", `{"category":"red"}`)
	w.expect("observations 1h?")
	w.Now = w.Now.Add(2 * time.Hour)
	w.write("vitals", `{"weight":70,"pain":3}`)
	w.expect("observations 1h?")
	set := w.write("vitals", `{"pulse":80,"repeat_min":30}`)
	w.write("vitals", `{"pulse":90,"at":%d}`, w.arrived.UnixMilli()) // from paper
	w.expect("observations 2.5h")
	w.write("correction", `{"target":"%s"}`, set)
	w.expect("observations 1h?")
	w.write("triage", `{"category":"black"}`)
	w.expect("")
}

func TestPacksStayUntilSomebodySaysThatTheyAreOut(t *testing.T) {
	w := newWard(t)
	operation := w.write("surgery", `{"procedure":"laparotomy","packs_left":4,"planned_return":"relook"}`)
	w.Now = w.Now.Add(66 * time.Hour)
	w.write("surgery", `{"procedure":"debridement of a leg","packs_left":0}`)
	w.expect("observations 12h?, packs 24h?, theatre 24h?")
	out := w.write("task", `{"task":"packs","done":"%s"}`, operation)
	w.expect("observations 12h?, theatre 24h?")
	w.write("correction", `{"target":"%s"}`, out)
	w.expect("observations 12h?, packs 24h?, theatre 24h?")
	w.write("correction", `{"target":"%s"}`, operation)
	w.write("surgery", `{"packs_left":2,"return_at":%d}`, w.Now.Add(6*time.Hour).UnixMilli())
	w.expect("observations 12h?, packs 72h, theatre 72h")
}

func TestATourniquetCountsFromWhenItWentOnAndLeavesWithThePatient(t *testing.T) {
	w := newWard(t)
	w.write("task", `{"task":"Tourniquet","text":"left thigh","at":%d}`, w.arrived.Add(-90*time.Minute).UnixMilli())
	w.write("drug_order", `{"drug":"cefazolin","every_h":8}`)
	w.write("task", `{"text":"change the dressing","due":%d}`, w.arrived.Add(5*time.Hour).UnixMilli())
	w.expect("dose 0h, tourniquet 0.5h?, other 5h, observations 12h?")
	w.write("discharge", `{"outcome":"transferred"}`)
	w.expect("tourniquet 0.5h?, other 5h")
}

func TestAFlaggedPatientIsSoonDueWhateverTheirTriage(t *testing.T) {
	w := newWard(t)
	w.write("triage", `{"category":"green"}`)
	w.Now = w.arrived.Add(45 * time.Minute)
	w.write("vitals", `{"systolic":60,"diastolic":40,"gcs":6,"pulse":140,"repeat_min":720}`)
	w.expect("observations 1h?")
}
