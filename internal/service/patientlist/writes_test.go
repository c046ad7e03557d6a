package patientlist

import (
	"fmt"
	"testing"

	"lifeboat/internal/model/event"
)

// These are the ids that release 0.5.0 gave. With others, an import that it began could not fill its gaps.
func TestARowKeepsItsIdsFromOneReleaseToTheNext(t *testing.T) {
	list, err := Read([]byte("Wristband,Name,Sex,Age,Ward,Bed,Allergies,Triage,Village\n"+
		"P-1,Zoé,F,34,A,4,latex; egg,red,Kisa\nP-2,Li,M,6 months,A,,NKDA,,\n"), "", nil, Site{Now: now})
	if err != nil {
		t.Fatal(err)
	}
	const want = "[00000000-59c28fdd47eb-2063531941 00000000-f0ca3dfd75aa-1697128398] [00000000-1731d1d8e388-2110804712]"
	if got := fmt.Sprint(list.Patients[0].ids(), list.Patients[1].ids()); got != want {
		t.Errorf("got %s", got)
	}
}

func TestARowsTriageHasItsTimeUnlessAnEarlierReleaseWroteIt(t *testing.T) {
	list, err := Read([]byte("Wristband,Admitted,Triage\nP-1,2026-01-20 08:30,green\n"), "", nil, Site{Now: now})
	if err != nil {
		t.Fatal(err)
	}
	p := &list.Patients[0]
	for known, want := range map[bool]string{false: fmt.Sprintf(`{"at":%q,"category":"green"}`, p.Fields[arrived]), true: `{"category":"green"}`} {
		p.keepUndatedTriage(func(event.ID) bool { return known })
		if got := string(p.writes()[1].Body); got != want || p.State != New {
			t.Errorf("its triage is %s, not %s. %s", got, want, p.Problem)
		}
	}
}
