package app

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/service/english"
)

func TestTheFormsOfALongChartSayThatOldColumnsAreLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		s.write(patient("P-1"), "register", `{"ward":"A","admit":true}`)
		s.write(patient("P-1"), "site_form_column", `{"form":"anaesthesia","item":[{"linkId":"event","answer":[{"valueString":"Could not intubate"}]}]}`)
		for range 1100 {
			s.write(patient("P-1"), "vitals", `{"pulse":80}`)
		}
		a := s.enrol("nurse", "A")
		a.chartOf("P-1")
		a.use(time.Minute, onScreen)
		forms := ask[Answers](a, "answers", `{"key":"P-1","lines":12}`)
		if len(forms.Answered) == 0 && (forms.Chart.Complete || !strings.Contains(english.Of(forms.Chart.Lacks), "forms")) {
			t.Errorf("the column is gone, and the screen has complete=%v and %q", forms.Chart.Complete, english.Of(forms.Chart.Lacks))
		}
	})
}
