package app

import (
	"fmt"
	"slices"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
)

func (a offline) finds(text string, want ...Match) {
	a.t.Helper()
	if got := ask[Found](a, "find", fmt.Sprintf("%q", text)).Matches; !slices.Equal(got, want) {
		a.t.Errorf("%q finds %+v, want %+v", text, got, want)
	}
}

func TestAWristbandIsFoundOnceAndFirstHoweverItIsTyped(t *testing.T) {
	a := newOffline(t)
	a.write("AP-104", "register", `"body":{}`)
	a.write("P-104", "register", `"body":{"name":"Zoë Ødegård"}`)
	a.write("p-104", "Allergy", `"body":{"substance":"latex"}`)
	for _, typed := range []string{"p-104", "P104", "P 104", "P-١٠٤"} {
		a.finds(typed, Match{Key: "P-104", Name: "Zoë Ødegård"}, Match{Key: "AP-104"})
		if chart := ask[Chart](a, "chart", fmt.Sprintf(`{"key":%q}`, typed)); len(chart.Allergies) != 1 {
			t.Errorf("%s opens a chart with allergies %v", typed, chart.Allergies)
		}
	}
	a.finds("odegard zoe", Match{Key: "P-104", Name: "Zoë Ødegård"})
	if got := a.boardKeys(); !slices.Equal(got, []string{"AP-104", "P-104"}) {
		t.Errorf("the board is %q", got)
	}
}

func TestFindSaysHowManyItLeavesOut(t *testing.T) {
	a := newOffline(t)
	for i := range 35 {
		a.write(fmt.Sprint("P-", i), "register", `"body":{}`)
	}
	if found := ask[Found](a, "find", `"P"`); len(found.Matches) != 30 || found.More != 5 || found.Exact {
		t.Errorf("%d matches, %d more, exact %v", len(found.Matches), found.More, found.Exact)
	}
}

func TestASplitPutsBothPatientsOnTheBoardAndInFind(t *testing.T) {
	a := newOffline(t)
	a.write("P-1", "register", `"body":{"name":"Imani"}`)
	second := a.write("P-1", "register", `"body":{"name":"Bashir","admit":true}`)
	a.finds("Imani", Match{Key: "P-1", Name: "Imani or Bashir"})
	a.write("P-1", "split", fmt.Sprintf(`"also":[{"type":"patient","key":"P-2"}],"body":{"records":["%s"]}`, second))
	a.finds("P-", Match{Key: "P-1", Name: "Imani"}, Match{Key: "P-2", Name: "Bashir"})
	a.write("P-1", "correction", fmt.Sprintf(`"body":{"target":"%s"}`, second))
	if board := ask[[]clinic.Summary](a, "board", "null"); len(board) != 1 || board[0].Name != "Imani" {
		t.Errorf("a correction on the old key left the board as %+v", board)
	}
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
		a.report(phone.Output{Charts: []phone.Chart{{Chart: wire.Chart{Entity: patient("P-1"), Recent: 1}, Entries: others.Entries[i : i+1]}}})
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
	a.finds("P-", Match{Key: "P-1", Name: "Imani", Ward: "2"})
	a.finds("Mango", Match{Key: "P-2", Name: "Mango River", Ward: "2"})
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
	a.report(phone.Output{Charts: []phone.Chart{{Chart: wire.Chart{Entity: patient("P-1"), Recent: 1}, Entries: others.Entries}}})
	a.settle()
	a.finds("P-1", Match{Key: "P-1", Name: "Imani"})
}
