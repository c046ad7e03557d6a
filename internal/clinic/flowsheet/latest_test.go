package flowsheet_test

import (
	"slices"
	"testing"

	"lifeboat/internal/clinic/flowsheet"
	"lifeboat/internal/clinic/record"
)

func TestTheLatestResultOfEachTestIsKept(t *testing.T) {
	var stay record.History
	for i, body := range []string{`{"hb":"9 g/dl"}`, `{"hb":"7 g/dl","potassium":"6.9 mmol/l"}`, `{"test":"INR","result":"1.1"}`, `{"hb":"5.1 g/dl"}`, `{"test":"inr","result":"2"}`} {
		stay = append(stay, record.Draft(record.KindLabs, []byte(body)))
		stay[i].Time = int64(i)
	}
	stay = append(stay, record.Draft(record.KindNote, []byte(`{"text":"seen"}`)))
	if got := flowsheet.LatestResults(stay); !slices.Equal(got, record.History{stay[1], stay[3], stay[4]}) {
		t.Errorf("got %d records: %v", len(got), got)
	}
}
