//go:build !js

package app

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
	"lifeboat/internal/service/rescue"
)

func TestAChartIsWholeWithNoServerThoughARejectedRecordLiesBetweenAcceptedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		day := []offline{s.enrol("b1", "A"), s.enrol("b2", "A"), s.enrol("b3", "A")}
		night := s.enrol("amal", "A")
		s.write(patient("P-1"), "register", `{"ward":"A"}`)
		for _, a := range day {
			a.use(5*time.Second, onScreen)
		}
		for _, a := range day {
			a.Close()
		}
		s.write(patient("P-1"), "allergy", `{"substance":"latex"}`)
		s.write(patient("P-1"), "allergy", `{"substance":"false"}`)
		s.write(patient("P-1"), "allergy", `{"substance":"penicillin"}`)
		night.use(3*saveEvery, onScreen)
		night.Close()

		stolen := s.cfg.Identity.Secret.Key()
		s.replace()
		for i, a := range day {
			day[i] = s.open(Config{Store: a.records, Cache: a.cache})
		}
		time.Sleep(2 * time.Minute)
		s.do(func(srv *server.Server) { must(0, srv.RevokeServer(s.root, stolen)) })
		night = s.open(Config{Store: night.records, Cache: night.cache})
		night.use(3*saveEvery, onScreen)
		s.do(func(srv *server.Server) {
			held := must(srv.HeldForReview().Agenda().InOrder())
			must(0, srv.RejectEvents([]event.ID{held[1].ID}))
			must(0, srv.AcceptEvents([]event.ID{held[0].ID, held[2].ID}))
		})
		for _, a := range []offline{night, day[0]} {
			a.use(3*saveEvery, onScreen)
			a.Close()
			a = openOffline(t, a.records, a.cache)
			if chart := a.chartOf("P-1"); len(chart.Allergies) != 2 || chart.Lacks == partOfChart {
				t.Errorf("the chart has %v, and says %q", chart.Allergies, english.Of(chart.Lacks))
			}
		}
	})
}

// importing lets an import drive a test site.
type importing struct{ *testSite }

func (s importing) Do(_ context.Context, f func(*server.Server)) error {
	s.do(f)
	return nil
}

func TestAnAppHasTheWholeChartOnceALateFileHasFilledAnImportsGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		apps := []offline{s.enrol("b1", "A"), s.enrol("b2", "A"), s.enrol("b3", "A")}
		line := func(n int, key, kind, body string) string {
			return fmt.Sprintf(`{"type":"patient","key":%q,"kind":%q,"body":%s,"id":"7-1-%d","position":"1.00000006:%[4]d","time":%d,"seen":{}}`+"\n",
				key, kind, body, n, time.Now().UnixMilli())
		}
		lines := []string{
			line(1, "P-1", "register", `{"ward":"A"}`), line(2, "P-1", "allergy", `{"substance":"latex"}`),
			line(3, "P-2", "register", `{"ward":"A"}`), line(4, "P-1", "allergy", `{"substance":"penicillin"}`),
		}
		a := apps[0]
		for i, file := range []string{lines[0] + lines[3], strings.Join(lines, "")} {
			must(rescue.Import(t.Context(), importing{s}, must(rescue.SurveyOf(strings.NewReader(file))), strings.NewReader(file), time.Minute))
			a.chartOf("P-1")
			a.use(3*saveEvery, onScreen)
			chart := a.chartOf("P-1")
			if said := english.Of(chart.Lacks); len(chart.Allergies) != i+1 || strings.Contains(said, "Nothing is missing") != (i == 1) {
				t.Errorf("after file %d the chart has %v, and says %q", i+1, chart.Allergies, said)
			}
		}
		a.Close()
		if chart := openOffline(t, a.records, a.cache).chartOf("P-1"); len(chart.Allergies) != 2 || chart.Lacks == partOfChart {
			t.Errorf("with no server the chart has %v, and says %q", chart.Allergies, english.Of(chart.Lacks))
		}
	})
}
