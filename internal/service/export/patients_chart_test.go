package export_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/export"
)

func inList(t *testing.T, s *clinictest.Story, column string, want ...string) {
	t.Helper()
	rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(exportOf(t, s, "patients"), "\ufeff"))).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, row := range rows[1:] {
		got = append(got, row[slices.Index(rows[0], column)])
	}
	if !slices.Equal(got, want) {
		t.Errorf("column %s is %.200q, want %q", column, got, want)
	}
}

func TestThePatientListKeepsABedThroughTheatre(t *testing.T) {
	s := clinictest.New()
	s.PhoneWards = map[event.PhoneID]string{1: "A"}
	s.Write(1, "P-1", "register", `{"ward":"A","bed":"4"}`)
	s.Write(1, "P-1", "move", `{"ward":"Theatre"}`)
	s.Write(1, "P-1", "move", `{"ward":"A"}`)
	inList(t, s, "bed", "4")
}

func TestThePatientListLeavesOutAWristbandWhoseEveryRecordIsStruck(t *testing.T) {
	s := clinictest.New()
	for _, slip := range []event.ID{s.Write(1, "P-1", "register", `{}`), s.Write(1, "P-1", "vitals", `{"pulse":80}`), s.Write(1, "P-2", "register", `{}`)} {
		s.Write(1, s.Entries[slip.Boot].Entities[0].Key, "correction", `{"target":%q}`, slip)
	}
	s.Write(1, "P-2", "vitals", `{"pulse":80}`)
	inList(t, s, "wristband", "P-2")
}

func TestNoChartIsTooLargeForThePatientList(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P-1", "register", `{"name":"Scanned"}`)
	for range 9 {
		s.Write(1, "P-1", "surgery", `{"scan":%q,"procedure":"washout"}`, strings.Repeat("x", 2_000_000))
	}
	s.Write(1, "P-2", "register", `{"name":"Wordy"}`)
	wordy := "{" + strings.Repeat(`"a":"`+strings.Repeat("x", 1000)+`",`, 1900) + `"b":1}`
	for range 10 {
		s.Write(1, "P-2", "surgery", "%s", wordy)
	}
	s.Write(1, "P-3", "register", `{"name":"Plain"}`)
	inList(t, s, "name", "Scanned", "Wordy", "Plain")
	inList(t, s, "operations", strings.Repeat("washout; ", 8)+"washout", "", "")
	const label = "gaps (may be incomplete)"
	inList(t, s, "standing", label, label+"; the chart is too large to sum up, so this row may be wrong", label)
}

// A counted source counts the reads of its charts.
type counted struct {
	*clinictest.Story
	reads atomic.Int64
}

func (c *counted) HeldCharts() event.ChartReader {
	read := c.Story.HeldCharts()
	return func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
		c.reads.Add(1)
		return read(entity, thin)
	}
}

func TestThePatientListDoesNotFoldAPatientAgainForEachWristband(t *testing.T) {
	const wristbands = 300
	src := &counted{Story: clinictest.New()}
	src.Write(1, "P-0", "register", `{"name":"Amina"}`)
	for n := 1; n < wristbands; n++ {
		src.Write(1, fmt.Sprintf("P-%d P-0", n), "merge", `{"into":"P-0"}`)
	}
	format, _ := export.ParseFormat("patients")
	var out bytes.Buffer
	err := format.Write(&out, src, export.Standing{})
	if rows := bytes.Count(out.Bytes(), []byte("\n")) - 1; err != nil || rows != 1 || src.reads.Load() > wristbands*wristbands/4 {
		t.Errorf("%d rows took %d reads: %v", rows, src.reads.Load(), err)
	}
}

func TestThePatientListLeavesOutAWristbandWhoseRecordsWereAllMoved(t *testing.T) {
	s := clinictest.New()
	order := s.Write(1, "P-1", "drug_order", `{"drug":"morphine"}`)
	s.Write(1, "P-1", "drug_order", `{"stop":%q}`, order)
	s.Write(1, "P-1 P-2", "split", `{"into":"P-2","records":[%q]}`, order)
	inList(t, s, "wristband", "P-2")
}

func TestThePatientListHasAnOperationThatCameAsFHIR(t *testing.T) {
	s := clinictest.New()
	s.Write(0, "P-1", "surgery", `{"resourceType":"Procedure","status":"completed","code":{"text":"Laparotomy"}}`)
	inList(t, s, "operations", "Laparotomy")
}
