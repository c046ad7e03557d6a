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
