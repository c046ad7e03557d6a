package api

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/token"
)

const (
	v1     = "/api/v1/"
	writes = v1 + "writes"
)

var dose = line("P/1", "drug_dose", `{"drug":"ketamine", "dose":"20 mg"}`)

func kitRequest(k *kit.Kit) string {
	return string(must(json.Marshal(map[string]string{"kit": string(k.Marshal())})))
}

// The rows follow on from each other.
func TestRequests(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0,
		line("P/1", "register", `{"name":"<b>Amina</b>","ward":2}`), line("P/1", "triage", `{"category":"red"}`), line("P-2", "allergy", `{"substance":"latex"}`),
		`{"type":"blood_unit","key":"G1","kind":"blood_handover","body":{"to":"theatre"}}`, `{"type":"fridge","key":"F","kind":"check","body":{},"also":[{"type":".","key":".."}]}`)
	otherKit := kitRequest(must(kit.New("Other", nil, time.Now(), rand.Reader)))
	merge := `{"type":"patient","key":"P-2","also":[{"type":"patient","key":"P/1"}],"kind":"merge","body":{},"form":"f"}`
	for _, c := range []struct {
		request
		status int
		want   fields
	}{
		{request{path: v1 + "board", role: nobody}, 401, fields{"error": "lifeboat token"}},
		{request{path: "/metrics", role: nobody}, 401, nil},
		{request{path: v1 + "charts/patient/P-2", role: token.Monitor}, 403, fields{"error": "role read"}},
		{request{path: writes, body: dose, key: "a", role: token.Read}, 403, nil},
		{request{path: v1 + "invitations", body: `{"name":"x"}`, role: token.Write}, 403, nil},
		{request{path: writes, body: dose, key: "a", header: http.Header{"Sec-Fetch-Site": {"cross-site"}}}, 403, nil},
		{request{path: "/healthz", role: nobody}, 200, nil},
		{request{path: "/readyz", role: nobody}, 200, nil},
		{request{path: "/ca.crt", role: nobody}, 200, fields{"": "BEGIN CERTIFICATE"}},
		{request{path: "/console/", role: nobody}, 200, fields{"": "Lifeboat console"}},

		{request{path: v1 + "board", role: token.Read}, 200, fields{"patients.#.key": `["P/1","P-2"]`, "partial": "false"}},
		{request{path: v1 + "board?ward=2"}, 200, fields{"patients.#.key": `["P/1"]`}},
		{request{path: v1 + "board?ward=1"}, 200, fields{"patients.#.key": `["P/1","P-2"]`, "patients.0.home.ward": "1"}}, // 2 has no phone
		{request{path: v1 + "blood"}, 200, fields{"units.0.holder": "theatre"}},
		{request{path: v1 + "charts/blood_unit/G1"}, 200, fields{"unit.fate": "out", "timeline.0.author": "phone-0"}},
		{request{path: v1 + "charts/fridge/F"}, 200, fields{"timeline.0.kind": "check"}},
		{request{path: v1 + "charts?type=.&key=.."}, 200, fields{"key": "..", "timeline.0.kind": "check"}},
		{request{path: v1 + "charts/patient/"}, 400, fields{"error": "key=KEY"}},
		{request{path: v1 + "charts/patient/nobody"}, 404, fields{"detail.standing.state": "whole"}},
		{request{path: v1 + "charts/patient/P-2?last=-1"}, 400, fields{"error": "last"}},
		{request{path: v1 + "charts/patient/P-2?partial=perhaps"}, 400, fields{"error": "partial"}},

		{request{path: writes, body: dose}, 400, fields{"error": "Idempotency-Key"}},
		{request{path: writes, body: `{"type":`, key: "a"}, 400, fields{"error": "not valid JSON"}},
		{request{path: writes, body: line("P", "x", `[]`), key: "a"}, 400, fields{"error": "body"}},
		{request{path: writes, body: strings.Repeat(" ", event.MaxLine+1), key: "a"}, 413, fields{"error": "limit"}},
		{request{path: writes, body: dose, key: "a", role: token.Write}, 201, fields{"done": "true", "state": "safe", "copies": "3", "position": ":6"}},
		{request{path: writes, body: dose, key: "a"}, 201, fields{"position": ":6"}},
		{request{path: writes, body: line("P-2", "note", `{}`), key: "a"}, 422, fields{"error": "different write"}},
		{request{path: writes, body: dose, key: "b"}, 201, nil},
		{request{path: v1 + "charts/patient/P%2F1?last=1"}, 200, fields{
			"patient.name": "<b>Amina</b>", "patient.doses.#": "2", "records": "4", "timeline.#": "1", "lacks": "Nothing is missing",
		}},

		{request{path: writes, body: merge}, 201, nil},
		{request{path: v1 + "board"}, 200, fields{"patients.#.key": `["P/1"]`, "patients.0.allergies.#": "1"}},
		{request{path: writes, body: line("P-2", "allergy", `{"substance":"iodine"}`), key: "c"}, 201, nil},
		{request{path: v1 + "board"}, 200, fields{"patients.0.allergies.#": "2"}},

		{request{path: v1 + "status"}, 200, fields{"state": "whole", "events": "9", "phones.#": "3"}},
		{request{path: v1 + "gaps"}, 200, fields{"entities": "[]"}},
		{request{path: v1 + "exposure"}, 200, fields{"server": "0"}},
		{request{path: v1 + "export"}, 200, fields{"": `"body":{"drug":"ketamine", "dose":"20 mg"}`}},
		{request{path: v1 + "export?format=fhir"}, 200, fields{"": "MedicationAdministration"}},
		{request{path: v1 + "export?format=xml"}, 400, fields{"error": "csv"}},
		{request{path: "/metrics", role: token.Monitor}, 200, fields{"": "lifeboat_events 9\n"}},

		{request{path: v1 + "addresses"}, 200, fields{"authority.url": "/ca.crt", "server.qr_png": "iVBOR"}},
		{request{path: v1 + "invitations", body: `{"name":"phone-0"}`}, 422, fields{"error": "already enrolled"}},
		{request{path: v1 + "enrolment-lists", body: "phone-0, A\nnew, A"}, 200, fields{"phones.0.problem": "already enrolled", "phones.#(problem)#|#": "1"}},
		{request{path: v1 + "wifi", body: `{"name":"two\nlines"}`}, 400, fields{"error": "one line"}},
		{request{path: v1 + "wifi", body: `{"name":"Ward net","password":"tent-pole"}`}, 204, nil},
		{request{path: v1 + "network"}, 200, fields{"wifi": "Ward net", "password": "tent-pole"}},
		{request{path: v1 + "kit-checks", body: otherKit}, 403, fields{"error": "wrong kit"}},
		{request{path: v1 + "kit-checks", body: kitRequest(s.kit)}, 204, nil},
		{request{path: v1 + "write-offs", body: `{}`}, 400, nil},
		{request{path: v1 + "write-offs", body: `{"gaps":true}`}, 422, fields{"error": "nothing is missing"}},
		{request{path: v1 + "revocations", body: `{"phone":"nobody"}`}, 422, fields{"error": "no phone"}},
		{request{path: v1 + "revocations", body: `{"phone":"phone-2"}`}, 204, nil},
		{request{path: v1 + "status"}, 200, fields{"phones.2.revoked": "true", "kit_checked": "T"}},
		{request{path: writes, body: dose, key: "d"}, 202, fields{"done": "false", "state": "stamped", "copies": "2"}},
	} {
		s.expect(c.request, c.status, c.want)
	}
}

func TestSigningInAndOut(t *testing.T) {
	t.Parallel()
	s := newSite(t, 0, server.Config{})
	signIn := func(body string, status int) http.Header {
		w := s.expect(request{path: v1 + "session", body: body, role: nobody}, status, nil)
		cookie, _, _ := strings.Cut(w.Header().Get("Set-Cookie"), ";")
		return http.Header{"Cookie": {cookie}}
	}
	signIn(`{}`, 401)
	signIn(`{"token":"`+s.secrets[token.Write]+`"}`, 403)
	signIn(kitRequest(must(kit.New("Other", nil, time.Now(), rand.Reader))), 403)
	for _, body := range []string{`{"token":"` + s.secrets[token.Operator] + `"}`, kitRequest(s.kit)} {
		session := request{path: v1 + "session", header: signIn(body, 204), role: nobody}
		s.expect(session, 200, fields{"role": "operator", "site": "Ridge"})
		s.expect(request{method: http.MethodDelete, path: session.path, header: session.header, role: nobody}, 204, nil)
		s.expect(session, 401, nil)
	}
}

func TestReadsSayWhatARebuildLacks(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{NoCustody: true, SyncPeriod: time.Hour})
	s.write(0, line("P-1", "drug_dose", `{}`))
	s.write(1, line("P-2", "register", `{"name":"Ben"}`))
	before := s.do(request{path: v1 + "charts/patient/P-2"})
	s.stopWithIndexOnSecondPhone()
	s.phones[0].Close()
	for _, p := range s.phones[1:] {
		p.SetAwake(false)
	}
	s.replace()
	for _, path := range []string{"charts/patient/P-2", "board", "blood", "export"} {
		s.expect(request{path: v1 + path}, 503, fields{"error": "rebuilding", "detail.partial": "true"})
	}
	s.expect(request{path: v1 + "charts/patient/P-2?partial"}, 200, fields{"partial": "true", "lacks": "still being gathered"})
	s.expect(request{path: writes, body: dose, key: "a"}, 503, fields{"error": "has not opened"})
	s.expect(request{path: "/readyz"}, 503, nil)
	s.expect(request{path: "/healthz"}, 200, nil)

	for _, p := range s.phones[1:] {
		p.SetAwake(true)
	}
	s.awaitHeard(fields{"state": "gaps"}, "phone-0")
	s.expect(request{path: v1 + "charts/patient/P-2"}, 200, fields{
		"standing.state": "caught-up", "partial": "false", "fingerprint": gjson.Get(before.Body.String(), "fingerprint").Str,
	})
	s.expect(request{path: v1 + "charts/patient/P-1"}, 503, fields{"error": "missing"})
	s.expect(request{path: v1 + "charts/patient/P-1?partial=true"}, 200, fields{"partial": "true", "lacks": "One dose by phone-0"})
	s.expect(request{path: v1 + "board?partial"}, 200, fields{"partial": "true", "patients.#.missing": "[1,0]"})
	s.expect(request{path: v1 + "board?partial"}, 200, fields{
		"patients.#.standing.state": `["gaps","caught-up"]`, "patients.#.standing.missing": "[1,0]",
	})
	s.expect(request{path: v1 + "missing"}, 200, fields{"charts.#": "1", "charts.0.in_care": "true", "phones.0.name": "phone-0"})
	s.expect(request{path: v1 + "missing?format=charts"}, 200, fields{"": "P-1,patient,true,"})
	s.expect(request{path: v1 + "missing?format=pdf"}, 400, fields{"error": "charts or phones"})
	s.expect(request{path: v1 + "export?format=csv&partial"}, 200, fields{"": "gaps (may be incomplete)"})
	s.expect(request{path: v1 + "gaps?limit=1"}, 200, fields{"entities.0.key": "P-1", "find.0.name": "phone-0"})
	s.expect(request{path: v1 + "gaps?from=1.0:1"}, 200, fields{"entities.0.missing": "1", "entities.0.in_care": "true", "entities.0.entries.#": "1"})
	s.expect(request{path: v1 + "gaps?from=start"}, 400, fields{"error": "not a position"})

	s.expect(request{path: v1 + "write-offs", body: `{"gaps":true}`}, 202, fields{"pending.0": "write-off of 1 missing"})
	s.expect(request{path: v1 + "write-offs", body: `{"phone":"phone-0"}`}, 204, nil)
	s.expect(request{path: v1 + "charts/patient/P-1"}, 200, fields{"standing.state": "whole", "standing.except.#": "2", "partial": "true"})
	s.expect(request{path: v1 + "board"}, 200, fields{"patients.#.standing.state": `["whole","whole"]`, "patients.#.standing.missing": "[1,0]"})
	s.expect(request{path: v1 + "write-offs", body: `{"gaps":true,"undo":true}`}, 204, nil)
	s.expect(request{path: v1 + "charts/patient/P-1"}, 503, nil)
}

func TestAWriteIsOneEventAcrossServers(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	first := s.expect(request{path: writes, body: dose, key: "a"}, 201, nil)
	s.stop()
	s.replace()
	s.await(v1+"status", fields{"state": "whole"})
	s.expect(request{path: writes, body: dose, key: "a"}, 201, fields{"": first.Body.String()})
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "1"})

	s.phones[0].Close()
	s.api.waits.safe = 50 * time.Millisecond
	s.expect(request{path: writes, body: dose, key: "b"}, 202, fields{"done": "false"})
}

func TestTimelineLinesAreWhatTheirTypeEncodes(t *testing.T) {
	story := clinictest.New()
	note := story.Write(1, "P G1", "note", `{"text":"\"Тяжёлый\"\n\\ 伤员"}`)
	story.Write(2, "P", "correction", `{"target":%q}`, note)
	story.Write(3, "P", "vitals", "")
	site := clinic.Site{Read: story.Read, Author: story.Author}
	for _, r := range site.Describe(must(site.Timeline(clinictest.Entity("P")))) {
		english.Fill(r)
		var got, want any
		check(errors.Join(json.Unmarshal(appendLine(nil, r, r.Author), &got), json.Unmarshal(must(json.Marshal(r)), &want)))
		if !reflect.DeepEqual(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestALongChartIsOneDocument(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, server.Config{})
	s.fill("P-", 1, 600)
	w := s.expect(request{path: v1 + "charts/patient/P-0"}, 200, fields{"timeline.#": "600", "timeline.599.text": "Dressing changed"})
	if !json.Valid(w.Body.Bytes()) || w.Body.Len() < 2*sendAt {
		t.Errorf("%d bytes: %.200s", w.Body.Len(), w.Body)
	}
}
