package api

import (
	"bytes"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/rescue"
)

func TestAnExportFillsAHoleInItsOwnSite(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4, server.Config{NoCustody: true, SyncPeriod: time.Hour})
	s.write(1, line("P-1", "note", `{}`))
	s.write(0, line("P-1", "drug_dose", `{}`))
	s.write(0, line("P-1", "drug_dose", `{}`))
	s.write(1, line("P-2", "note", `{}`))
	export := s.do(request{path: v1 + "export"}).Body.Bytes()
	s.stopWithIndexOnSecondPhone()
	s.phones[0].Close()
	s.replace()
	s.awaitHeard(fields{"state": "gaps"}, "phone-0")

	// An export of 0.3.0 does not say what was seen, so that cannot be as it was stamped.
	export = bytes.ReplaceAll(export, []byte(`"seen"`), []byte(`"unsaid"`))
	survey := must(rescue.SurveyOf(bytes.NewReader(export)))
	_, _ = rescue.Import(t.Context(), s.api.host, survey, bytes.NewReader(export), 0) // it does not wait for copies
	s.await(v1+"status", fields{"missing": "0", "events": "4"})
}
