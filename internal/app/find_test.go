package app

import (
	"fmt"
	"slices"
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/phone"
)

func (a offline) finds(text string, want ...Match) {
	a.t.Helper()
	if got := ask[[]Match](a, "find", fmt.Sprintf("%q", text)); !slices.Equal(got, want) {
		a.t.Errorf("%q finds %+v, want %+v", text, got, want)
	}
}

func TestTheWristbandAsTypedComesBeforeOneInAnotherCase(t *testing.T) {
	a := newOffline(t)
	for _, key := range []string{"AP-1", "P-1", "p-1"} {
		a.write(key, "register", `"body":{}`)
	}
	a.finds("p-1", Match{Key: "p-1"}, Match{Key: "P-1"}, Match{Key: "AP-1"})
}

func TestFindForgetsWhatACorrectionStruck(t *testing.T) {
	a := newOffline(t)
	a.write("P-1", "register", `"body":{"name":"Imani","ward":"1"}`)
	slip := a.write("P-1", "register", `"body":{"name":"Bashir","ward":"2"}`)
	a.write("P-1", "correction", fmt.Sprintf(`"body":{"target":"%s"}`, slip))
	a.finds("Imani", Match{Key: "P-1", Name: "Imani", Ward: "1"})
	a.finds("Bashir")
}

func TestFindKeepsTheNewerNameWhenAnOlderOneArrivesLate(t *testing.T) {
	a, others := newOffline(t), clinictest.New()
	others.Write(1, "P-1", "register", `{"name":"Unknown man"}`)
	others.Write(1, "P-1", "register", `{"name":"Bashir"}`)
	for _, i := range []int{1, 0} {
		others.Entries[i].Counts = []uint32{uint32(i + 1)}
		a.report(phone.Output{Charts: []phone.Chart{{Entity: patient("P-1"), Entries: others.Entries[i : i+1]}}})
		a.settle()
	}
	a.finds("P-1", Match{Key: "P-1", Name: "Bashir"})
}

func TestFindForgetsAStruckNameThatNothingReplaces(t *testing.T) {
	a := newOffline(t)
	slip := a.write("P-1", "register", `"body":{"name":"Bashir","alias":"Mango River"}`)
	a.write("P-1", "correction", fmt.Sprintf(`"body":{"target":"%s"}`, slip))
	a.finds("P-1", Match{Key: "P-1"})
}

func TestFindFollowsCorrectionsOfAMergedChart(t *testing.T) {
	a, both := newOffline(t), `"also":[{"type":"patient","key":"P-1"}]`
	a.write("P-1", "register", `"body":{"name":"Imani","ward":"1"}`)
	a.write("P-2", "register", `"body":{"alias":"Mango River","ward":"2"}`)
	slip := a.write("P-2", "register", `"body":{"name":"Bashir"}`)
	merge := a.write("P-2", "merge", both+`,"body":{"into":"P-1"}`)
	a.write("P-1", "correction", fmt.Sprintf(`"body":{"target":"%s"}`, slip))
	a.finds("P-", Match{Key: "P-1", Name: "Imani", Ward: "1"}, Match{Key: "P-2", Name: "Mango River", Ward: "1"})
	a.write("P-2", "correction", fmt.Sprintf(`%s,"body":{"target":"%s"}`, both, merge))
	a.finds("P-", Match{Key: "P-1", Name: "Imani", Ward: "1"}, Match{Key: "P-2", Name: "Bashir", Ward: "2"})
}

func TestFindFollowsCorrectionsThoughRecordsAreMissing(t *testing.T) {
	a, others := newOffline(t), clinictest.New()
	others.Write(1, "P-1", "register", `{"name":"Imani"}`)
	others.Write(1, "P-1", "vitals", "")
	others.Write(1, "P-1", "correction", `{"target":%q}`, others.Write(1, "P-1", "register", `{"name":"Bashir"}`))
	for i := range others.Entries {
		others.Entries[i].Counts = []uint32{uint32(i + 1)}
	}
	a.report(phone.Output{Charts: []phone.Chart{{Entity: patient("P-1"), Entries: others.Entries}}})
	a.settle()
	a.finds("P-1", Match{Key: "P-1", Name: "Imani"})
}
