package export_test

import (
	"strings"
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/service/export"
)

func TestEveryTypedCellOfAnExportStaysText(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "note", `{"text":"1/2","by":"3-12","recorder":"007"}`)
	for name, want := range map[string]string{"text": "'1/2", "by": "'3-12", "recorder": "'007"} {
		if got := column(t, s, name)[0]; got != want {
			t.Errorf("%s: got %s, want %s", name, got, want)
		}
	}
}

func TestEveryCellOfATableButItsFlagsStaysText(t *testing.T) {
	var file strings.Builder
	err := export.WriteTable(&file, []string{"key", "bed", "name", "in_care", "missing"}, [][]string{{"007", "3-12", "True", "true", "2"}}, "in_care")
	if want := "\n'007,'3-12,'True,true,2\n"; err != nil || !strings.HasSuffix(file.String(), want) {
		t.Errorf("got %q (%v), want it to end %q", file.String(), err, want)
	}
}
