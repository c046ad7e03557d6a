package api

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
)

func fridgeLine(key string, n int) string {
	return fmt.Sprintf(`{"type":"fridge","key":%q,"kind":"reading","body":{"celsius":%d.%d,"door":"shut"}}`, key, 2+n%4, n%10)
}

func TestTheEndOfALongTimelineIsTheEndOfTheWholeOne(t *testing.T) {
	s := newSite(t, 1, server.Config{PageSize: 64})
	s.api.lanes.abridgedWeight = 100_000
	const path = v1 + "charts/fridge/F"
	whole := func() gjson.Result {
		return gjson.Parse(s.expect(request{path: path}, http.StatusOK, nil).Body.String())
	}
	for round := range 4 {
		var lines []string
		for n := range 100 {
			lines = append(lines, fridgeLine("F", n))
		}
		s.write(0, lines...)
		for _, target := range []int{3, 100*round + 98} {
			s.write(0, fmt.Sprintf(`{"type":"fridge","key":"F","kind":"correction","body":{"target":%s}}`, whole().Get(fmt.Sprint("timeline.", target, ".id")).Raw))
		}
	}
	s.await(v1+"status", fields{"state": "whole"})
	want := whole()
	lines := want.Get("timeline").Array()
	for _, last := range []int{0, 1, 20, 150, 5000} {
		got := gjson.Parse(s.expect(request{path: fmt.Sprint(path, "?last=", last)}, http.StatusOK, nil).Body.String())
		for _, field := range []string{"records", "fingerprint", "lacks", "partial"} {
			if got.Get(field).Raw != want.Get(field).Raw {
				t.Errorf("with last=%d, %s is %s, and not %s", last, field, got.Get(field).Raw, want.Get(field).Raw)
			}
		}
		if fmt.Sprint(got.Get("timeline").Array()) != fmt.Sprint(lines[max(len(lines)-last, 0):]) {
			t.Errorf("with last=%d, the timeline is %s", last, got.Get("timeline"))
		}
	}
}
