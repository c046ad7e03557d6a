package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// ask makes a request of the API. It is a POST if it has a body.
func (s *server) ask(secret, path, body string) (status int, answer string) {
	s.t.Helper()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequest(method, s.url+"/api/v1/"+path, strings.NewReader(body))
	check(s.t, err)
	request.Header.Set("Authorization", "Bearer "+secret)
	request.Header.Set("Idempotency-Key", "only")
	response, err := s.client().Do(request)
	check(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(s.t, err)
	return response.StatusCode, string(text)
}

// awaitAccesses waits until the whole log is safe, and the answer to a question has a line for each of some patterns.
func (s *server) awaitAccesses(question []string, wanted ...string) {
	s.t.Helper()
	eventually(s.t, fmt.Sprintf("the access log has %q", wanted), func() bool {
		var answer struct {
			Missing, Unsafe int
			Entries         []struct{ Who, Action, Detail string }
		}
		check(s.t, json.Unmarshal([]byte(run(s.t, append([]string{"access", "--data", s.dir, "--json"}, question...)...)), &answer))
		lacks := func(pattern string) bool { return !regexp.MustCompile(pattern).MatchString(fmt.Sprint(answer.Entries)) }
		return answer.Missing+answer.Unsafe == 0 && !slices.ContainsFunc(wanted, lacks)
	})
}

var restrictedNote = fmt.Sprintf(`{"type":"patient","key":%q,"kind":"restricted_note","body":{"text":%q,"for":["Amal"]}}`, secretPatient, secretNote)

// withRestrictedNote is a site of three phones, on one of which the carer Bea has signed in and written a restricted note.
func withRestrictedNote(t *testing.T) (_ *site, _ *server, id string) {
	site, first := newSite(t)
	_, pin, _ := strings.Cut(strings.TrimSpace(run(t, "carers", "add", "--data", first.dir, "Amal", "Bea")), "Bea\t")
	site.enrol(first, "a", "b", "c")[0].stop()
	signIn := []string{"phone", "run", "--data", site.path("a"), "--carer", "bea"}
	refused(t, "not this carer's PIN", signIn...)
	cmd := exec.Command(binary, signIn...)
	cmd.Env = append(os.Environ(), "LIFEBOAT_PIN="+pin)
	bea := &phone{process: launch(t, cmd), name: "a"}
	bea.input(restrictedNote)
	awaitAll("safe", bea)
	return site, first, bea.told("safe")[1].ID
}

func TestARestrictedNoteComesOutOnlyForAReasonAndThatOutlivesTheServer(t *testing.T) {
	t.Parallel()
	site, first, id := withRestrictedNote(t)
	lab := strings.TrimSpace(run(t, "token", "--data", first.dir, "--name", "lab"))
	for range 2 {
		eventually(t, "the API's note is safe", func() bool {
			status, _ := first.ask(lab, "writes", restrictedNote)
			return status == http.StatusCreated
		})
	}
	first.await("whole", 2)
	for path, body := range map[string]string{
		"charts/patient/" + secretPatient: "", "board": "", "records?carer=Bea": "", "patients?name=WRIST": "", "report": "", "changes": "{}",
		"export": "", "export?format=csv": "", "export?format=fhir": "", "export?format=archive": "", "export?format=patients": "",
	} {
		if status, answer := first.ask(lab, path, body); status != http.StatusOK || strings.Contains(answer, secretNote) {
			t.Errorf("%s gives %d: %s", path, status, answer)
		}
	}
	if status, _ := first.ask(lab, "export?reason=audit", ""); status != http.StatusForbidden {
		t.Errorf("a token that is no operator's opens every note: %d", status)
	}
	for reason, opens := range map[string]bool{"": false, "court order": true} {
		if _, answer := first.ask(lab, "note-openings", fmt.Sprintf(`{"id":%q,"reason":%q}`, id, reason)); strings.Contains(answer, secretNote) != opens {
			t.Errorf("for the reason %q the API gives %s", reason, answer)
		}
	}
	if export := first.export(); strings.Contains(export, secretNote) || !strings.Contains(export, `"by":"Bea"`) || !strings.Contains(export, `"signed_in":true`) {
		t.Errorf("the export is %s", export)
	}

	chart := []string{strings.ToLower(secretPatient)}
	seen := []string{"lab opened_chart", "lab overrode_note [^}]*court order", "lab exported csv", "lab exported /api/v1/changes", "command line exported jsonl"}
	done := []string{"acted the token lab", "acted a PIN for carer Amal, Bea", "acted a slip for phone c", "Bea signed_in", "Bea failed_sign_in", "lab read_list /api/v1/board"}
	first.awaitAccesses(chart, seen...)
	first.awaitAccesses(nil, done...)
	first.destroy()
	second := site.blank("second", first.address())
	second.await("whole", 2)
	second.awaitAccesses(chart, seen...)
	second.awaitAccesses(nil, done...)
	if other := run(t, "access", "--data", second.dir, "P-1"); strings.Contains(other, secretPatient) {
		t.Errorf("another chart's answer is %s", other)
	}
}

func TestARestrictedNoteCanBeCarriedToANewSite(t *testing.T) {
	t.Parallel()
	old, first, id := withRestrictedNote(t)
	first.await("whole", 1)
	for _, format := range []string{"jsonl", "archive"} {
		check(t, os.WriteFile(old.path(format), []byte(run(t, "export", "--data", first.dir, "--format", format)), 0o600))
		if !readsNote("notes", "unlock", "--kit", old.kit, old.path(format)) {
			t.Errorf("the kit does not open the notes of the format %s", format)
		}
	}
	refused(t, "not a whole export", "notes", "unlock", "--kit", old.kit, old.kit)
	if readsNote("phone", "export", "--partial", old.path("b")) || !readsNote("phone", "export", old.path("a"), old.path("b"), old.path("c")) {
		t.Error("a rescue should open notes only for several phones together")
	}
	check(t, os.WriteFile(old.path("opened"), []byte(run(t, "export", "--data", first.dir, "--reason", "moving site")), 0o600))

	site, fresh := newSite(t)
	site.enrol(fresh, "x", "y", "z")
	open := []string{"notes", "open", "--data", fresh.dir, "--reason", "follow-up", id}
	if _, stderr, err := try("import", "--data", fresh.dir, old.path("jsonl")); err != nil || !strings.Contains(stderr, "without their keys") {
		t.Errorf("an import with no keys says %q: %v", stderr, err)
	}
	refused(t, "lacks that note's key", open...)
	run(t, "import", "--data", fresh.dir, old.path("opened"))
	if fresh.await("whole", 1); !readsNote(open...) {
		t.Error("the new site cannot open the note")
	}
	check(t, os.WriteFile(site.path("archive"), []byte(run(t, "export", "--data", fresh.dir, "--format", "archive")), 0o600))
	if !readsNote("notes", "unlock", "--kit", site.kit, site.path("archive")) {
		t.Error("the new site's kit does not open the imported note in its archive")
	}
	fresh.destroy()
	second := site.blank("second", fresh.address())
	if second.await("whole", 1); !readsNote("notes", "open", "--data", second.dir, "--reason", "follow-up", id) {
		t.Error("the note's key was lost with the server")
	}
}

func TestHoldersAloneBringBackANoteAndItsLogAfterTheKitHasChanged(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	run(t, "carers", "add", "--data", first.dir, "Amal")
	nurse := site.enrol(first, "nurse")[0]
	holders := site.enrolAs(first, "holder", "driver", "cook", "guard")
	nurse.input(restrictedNote)
	awaitAll("safe", nurse)
	id := nurse.told("safe")[1].ID
	run(t, "notes", "open", "--data", first.dir, "--reason", "under the old kit", id)
	site.changeKit(first, nurse, holders[0], holders[1])
	first.awaitLagging()
	first.awaitAccesses(nil, "under the old kit")
	nurse.kill()
	first.destroy()

	second := site.blank("second", first.address())
	second.await("caught-up", 1)
	second.awaitAccesses([]string{secretPatient}, "under the old kit")
	if !readsNote("notes", "open", "--data", second.dir, "--reason", "under the new kit", id) {
		t.Error("the note cannot be opened")
	}
}

func TestAnExportOfARunningSparesOrMirrorsDiskIsLogged(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"spare": nil, "mirror": {"--mirror"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, first := newSite(t)
			write("safe", 1, site.enrol(first, "a", "b", "c")...)
			follower := site.blank(name, anyPort, append([]string{"--peer", first.url}, flags...)...)
			follower.awaitCopy(3)
			eventually(t, "the site's log has the export", func() bool {
				_, said, _ := try("export", "--partial", "--data", follower.dir)
				log, _, _ := try("access", "--data", first.dir)
				return !strings.Contains(said, "No server is running") && strings.Contains(log, "jsonl, at a "+name)
			})
		})
	}
}

func TestASpareKeepsTheAccessLog(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	write("safe", 1, site.enrol(first, "a", "b", "c")...)
	spare := site.blank("spare", anyPort, "--peer", first.url)
	spare.awaitCopy(3)
	first.export()
	copies := 0
	eventually(t, "a copy of the spare's folder has the export in its log", func() bool {
		copies++
		dir := site.path(fmt.Sprint("copy-", copies))
		if os.CopyFS(dir, os.DirFS(spare.dir)) != nil {
			return false // the spare has just replaced a file
		}
		stdout, _, _ := try("access", "--data", dir, "--kit", site.kit)
		return strings.Contains(stdout, "exported")
	})
}
