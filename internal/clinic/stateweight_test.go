package clinic

import (
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/clinic/abridge"
	"lifeboat/internal/model/event"
)

func liveBytes() int64 {
	runtime.GC()
	runtime.GC() // which empties the pools
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestAFoldKeepsNoMoreThanItIsSaidToWeigh(t *testing.T) {
	const records = 4000
	for _, shape := range []string{
		`note {"text":"seen"}`, `vitals {"pulse":80,"systolic":120}`, `drug_dose {"drug":"morphine","dose":"5 mg"}`, `allergy {"substance":"s#"}`,
		`drug_order {"drug":"morphine","dose":"5 mg","every_h":4}`, `task {"task":"t#","due":"2020-01-01T00:00"}`, `surgery {"procedure":"p#"}`,
		`drug_order {"resourceType":"MedicationRequest","id":"o1","status":"active","meta":{"versionId":"#"},"medicationCodeableConcept":{"text":"morphine"}}`,
		`transfusion {"volume_ml":300}`, `xray_report {"study":"chest","critical":true}`, `move {"ward":"W#"}`,
	} {
		before := liveBytes()
		kind, body, _ := strings.Cut(shape, " ")
		entries := make([]event.Entry, records)
		var weight int64
		for i := range entries {
			e := &entries[i]
			e.Position, e.Stamped = event.Position{Term: 1, Seq: uint32(i + 1)}, 1.7e9+int64(i)*60
			e.ID, e.Time = event.ID{Phone: 1, Boot: 1, Counter: uint32(i + 1)}, e.Stamped*1000
			e.Kind, e.Body = kind, []byte(strings.ReplaceAll(body, "#", fmt.Sprint(i)))
			e.Entities = []event.Entity{{Type: "patient", Key: "P"}}
			weight += int64(e.Weight())
		}
		patient, err := wholly(entries).Patient("P")
		if err != nil {
			t.Fatal(err)
		}
		timeline := slices.Clip(patient.Timeline)
		patient.Timeline = nil
		text, _ := json.Marshal(patient)
		if kept, said := liveBytes()-before, weight+abridge.StateWeight(entries); kept > said {
			t.Errorf("each %.40s keeps %d bytes, and is said to weigh %d", shape, kept/records, said/records)
		}
		runtime.KeepAlive([]any{entries, patient, timeline, text})
	}
}
