package api

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/tidwall/gjson"
)

func TestAHugeChartCountsWhatASplitMovedOnItsNewChartAlone(t *testing.T) {
	t.Parallel()
	s := siteOfSmallRooms(t)
	for range 10 {
		s.write(0, line("P-1", "note", photo(100_000)), line("P-2", "note", photo(100_000)))
	}
	s.await(v1+"status", fields{"state": "whole", "events": "20"})
	ids := gjson.Get(s.do(request{path: v1 + "charts/patient/P-1"}).Body.String(), "timeline.#.id").Array()
	s.write(0, fmt.Sprintf(`{"type":"patient","key":"P-1","also":[{"type":"patient","key":"P-2"}],"kind":"split","body":{"into":"P-2","records":[%s,%s,%s]}}`,
		ids[1].Raw, ids[2].Raw, ids[5].Raw))
	s.await(v1+"status", fields{"state": "whole", "events": "21"})
	for key, records := range map[string]string{"P-1": "8", "P-2": "14"} {
		for _, query := range []string{"", "?last=1"} {
			s.expect(request{path: v1 + "charts/patient/" + key + query}, http.StatusOK, fields{"records": records, "patient.records": records})
		}
	}
}
