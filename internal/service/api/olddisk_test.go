package api

import (
	"net/http"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/storage/token"
)

func TestAnOldDiskServesNoRecordToAnOlderTokenUntilAPhoneHasCome(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "note", `{"text":"private"}`))
	old := s.secrets
	s.stop()
	oldDisk := s.cfg

	s.replace()
	s.await("/api/v1/status", fields{"state": "whole"})
	leaked := roster.Token{Hash: token.HashOf(old[token.Read]), Name: "read", Revoked: true}
	check(s.api.do(t.Context(), func(core *server.Server) { check(core.RecordToken(leaked)) }))
	s.await("/api/v1/status", fields{"pending.#": "0"})
	s.stop()

	s.cfg = oldDisk
	s.cfg.Listen = "127.0.0.1:0" // where no phone looks
	s.cfg.Kit = s.kit            // so only this can unlock it
	s.serve()
	chart := request{path: "/api/v1/charts/patient/P-1?partial", role: token.Read}
	s.expect(chart, http.StatusOK, nil) // a token that this run has made cannot have been revoked elsewhere
	s.secrets = old
	s.expect(chart, http.StatusServiceUnavailable, nil)
	s.expect(request{path: "/api/v1/export?partial", role: token.Read}, http.StatusServiceUnavailable, nil)
	s.expect(request{path: "/api/v1/invitations", body: `{"name":"thief","override":true}`}, http.StatusServiceUnavailable, nil)
	s.expect(request{path: "/api/v1/status"}, http.StatusOK, nil)
	s.stop()

	s.cfg = oldDisk
	s.serve()
	s.secrets = old
	s.api.waits.whole = time.Minute // so the request is being held when the revocation comes
	s.expect(chart, http.StatusUnauthorized, nil)
	s.await("/api/v1/status", fields{"state": "whole"})
	chart.role = token.Operator
	s.expect(chart, http.StatusOK, nil)
}

func TestWhatARevokedTokenWritesToAnOldDiskIsFlagged(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	post := func(key string, status int) {
		s.expect(request{path: "/api/v1/writes", role: token.Write, key: key, body: line("P-1", "note", `{"text":"`+key+`"}`)}, status, nil)
	}
	post("honest", http.StatusCreated)
	old := s.secrets
	s.stop()
	oldDisk := s.cfg

	s.replace()
	s.await("/api/v1/status", fields{"state": "whole"})
	leaked := roster.Token{Hash: token.HashOf(old[token.Write]), Name: "write", Revoked: true}
	check(s.api.do(t.Context(), func(core *server.Server) { check(core.RecordToken(leaked)) }))
	s.await("/api/v1/status", fields{"pending.#": "0"})
	s.stop()

	s.cfg = oldDisk
	s.cfg.Listen = "127.0.0.1:0" // where no phone looks
	s.cfg.Kit = s.kit            // so only this can unlock it
	s.serve()
	s.await("/api/v1/status", fields{"stamping": "true"})
	s.secrets = old
	s.api.waits.safe = 0
	post("honest", http.StatusAccepted)
	post("thief's", http.StatusAccepted)
	s.stop()

	s.cfg = oldDisk
	s.serve()
	s.await("/api/v1/status", fields{"state": "whole", "for_review": "1", "unsafe": "0"})
	s.stop()
	s.replace()
	s.await("/api/v1/status", fields{"state": "whole", "for_review": "1"})
	s.expect(request{path: "/api/v1/reviews"}, http.StatusOK, fields{"events.0.body.text": "thief's", "events.0.in_history": "true"})
}

func TestAListThatARevokedTokenBringsIsFlagged(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "note", `{"text":"first"}`))
	s.stop()
	oldDisk := s.cfg
	s.cfg.Listen = "127.0.0.1:0" // where no phone looks
	s.cfg.Kit = s.kit            // so only this can unlock it
	s.serve()
	s.await("/api/v1/status", fields{"stamping": "true"})
	for _, name := range []string{"phone-0", "phone-1", "phone-2"} { // so that it is not rebuilding
		check(s.api.do(t.Context(), func(core *server.Server) { check(core.WriteOffPhone(name, true)) }))
	}
	s.await("/api/v1/status", fields{"state": "whole"})
	s.api.waits.safe = 0
	s.expect(request{path: "/api/v1/patient-lists", role: token.Write, body: "Wristband,Name\nP-9,Omar\n"}, http.StatusAccepted, nil)
	leaked := roster.Token{Hash: token.HashOf(s.secrets[token.Write]), Name: "write", Revoked: true}
	s.stop()

	s.cfg = oldDisk
	s.replace()
	s.await("/api/v1/status", fields{"state": "whole"})
	check(s.api.do(t.Context(), func(core *server.Server) { check(core.RecordToken(leaked)) }))
	s.await("/api/v1/status", fields{"pending.#": "0"})
	s.stop()

	s.cfg = oldDisk
	s.serve()
	s.await("/api/v1/status", fields{"for_review": "1"})
}
