package server_test

import (
	"fmt"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/service/control"
	"lifeboat/internal/service/export"
)

func TestAnExportsHeadersPassAProxyHoweverManyPhonesAreRevoked(t *testing.T) {
	const nginxAllows = 4096
	s, _ := withRoles(t, []string{"a", "b", "c"})
	for i := range 22 {
		name := fmt.Sprint(strings.Repeat("ه", 28), i)
		s.putAway(s.join(name)...)
		check(t, s.server.Revoke(name))
	}
	s.run(time.Second)
	w := httptest.NewRecorder()
	check(t, control.SendExport(w, must(export.ParseFormat("jsonl")), s.server.ExportSnapshot()))
	var headers strings.Builder
	check(t, w.Header().Write(&headers))
	if standing := must(url.PathUnescape(w.Header().Get("Lifeboat-Standing"))); headers.Len() > nginxAllows || !strings.Contains(standing, "and more") {
		t.Errorf("the headers have %d bytes, and the standing is %q", headers.Len(), standing)
	}
}
