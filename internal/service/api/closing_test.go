package api

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/service/archive"
	"lifeboat/internal/storage/kit"
)

func TestPhonesEraseOnlyAfterASoundArchiveAndTheKit(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{"name":"Amina"}`), line("P-1", "photo", photo(100_000)))
	save := func(from *site) string {
		from.await("/api/v1/status", fields{"[unsafe]": "[0]"})
		return from.expect(request{path: "/api/v1/export?format=archive"}, http.StatusOK, nil).Body.String()
	}
	readBack := func(file string) request { return request{path: "/api/v1/archive-checks", body: file} }
	closeWith := func(k *kit.Kit) request {
		return request{path: "/api/v1/closing", body: fmt.Sprintf(`{"kit":%q}`, k.Marshal())}
	}
	sound := save(s)
	s.expect(closeWith(s.kit), http.StatusConflict, fields{"error": "no archive"})

	lines := strings.SplitAfter(sound, "\n")
	for _, bad := range []string{
		strings.Replace(sound, "Amina", "Amira", 1), sound[:len(sound)-40], strings.Replace(sound, lines[2], "", 1),
		s.do(request{path: "/api/v1/export"}).Body.String(), save(newSite(t, 0, server.Config{})),
	} {
		s.expect(readBack(sound), http.StatusOK, fields{"entries": "2"})
		s.expect(readBack(bad), http.StatusUnprocessableEntity, nil)
		s.expect(closeWith(s.kit), http.StatusConflict, fields{"error": "no archive"})
	}

	s.expect(readBack(sound), http.StatusOK, nil)
	s.expect(closeWith(must(kit.New("Other", nil, time.Now(), rand.Reader))), http.StatusForbidden, nil)
	s.write(1, line("P-1", "note", `{}`))
	s.await("/api/v1/closing", fields{"[unarchived]": "[1]"})
	s.expect(closeWith(s.kit), http.StatusUnprocessableEntity, fields{"error": "make it again"})
	s.expect(readBack(sound), http.StatusUnprocessableEntity, fields{"error": "come in since"})
	s.expect(request{path: "/api/v1/status"}, http.StatusOK, fields{"phones.#.retiring": "[false,false,false]", "closed": "false"})

	last := save(s)
	answer := s.expect(readBack(last), http.StatusOK, fields{"entries": "3"})
	signed := must(checkpoint.Parse([]byte(gjson.Get(answer.Body.String(), "checkpoint").Str)))
	if report := must(archive.Verify(strings.NewReader(last), signed)); !report.Matches() || report.Later > 0 {
		t.Errorf("against the checkpoint that is handed over, the archive is %+v", report)
	}
	s.expect(closeWith(s.kit), http.StatusNoContent, nil)
	s.await("/api/v1/status", fields{"phones.#.retired": "[true,true,true]", "closed": "true", "events": "3"})
	s.expect(request{path: "/api/v1/patient-lists", body: "Wristband,Name\nP-2,Omar"}, http.StatusConflict, fields{"error": "the mission is closed"})
}
