package setup

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
	"lifeboat/internal/storage/token"
)

func post(t *testing.T, s *Setup, step string, in request, want int) (*httptest.ResponseRecorder, map[string]string) {
	t.Helper()
	body, _ := json.Marshal(in)
	w := httptest.NewRecorder()
	s.Handler().ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/api/v1/setup/"+step, bytes.NewReader(body)))
	var out map[string]string
	if err := json.Unmarshal(w.Body.Bytes(), &out); err != nil || w.Code != want {
		t.Fatalf("%s: got %d %s, want %d", step, w.Code, w.Body, want)
	}
	return w, out
}

func isNewSite(t *testing.T, dir string) bool {
	t.Helper()
	f, err := folder.OpenServer(dir, nil, diskstore.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	return f.New()
}

func oldKit(t *testing.T) string {
	t.Helper()
	k, err := kit.New("Old site", nil, time.Now(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return string(k.Marshal())
}

func TestANewSiteBeginsOnlyWhenItsKitComesBack(t *testing.T) {
	s := New(filepath.Join(t.TempDir(), "data"))
	post(t, s, "kit", request{Name: "Ridge"}, http.StatusForbidden)
	post(t, s, "kit", request{Code: s.Code}, http.StatusBadRequest)
	_, made := post(t, s, "kit", request{Code: strings.ToLower(s.Code), Name: "Ridge"}, http.StatusOK)
	post(t, s, "start", request{Code: s.Code, New: true, Kit: oldKit(t)}, http.StatusBadRequest)
	if folder.IsServer(s.dir) {
		t.Fatal("the site began before its kit came back")
	}
	post(t, s, "start", request{Code: s.Code, New: true, Kit: made["printable"]}, http.StatusOK)
	post(t, s, "start", request{Code: s.Code, New: true, Kit: made["kit"]}, http.StatusConflict)
	if !isNewSite(t, s.dir) {
		t.Error("the folder is not a new site's")
	}
}

func TestAKitMakesAReplacementAndSignsItsHolderIn(t *testing.T) {
	s := New(filepath.Join(t.TempDir(), "data"))
	post(t, s, "start", request{Code: "AAAA-AAAA-AAAA", Kit: oldKit(t)}, http.StatusForbidden)
	post(t, s, "start", request{Code: s.Code, Kit: "a shopping list"}, http.StatusBadRequest)
	w, _ := post(t, s, "start", request{Code: s.Code, Kit: oldKit(t)}, http.StatusOK)
	cookie, err := http.ParseSetCookie(w.Header().Get("Set-Cookie"))
	if err != nil {
		t.Fatal(err)
	}
	if who, err := token.In(s.dir).Check(cookie.Value); err != nil || who.Role != token.Operator {
		t.Errorf("signed in as %+v, %v", who, err)
	}
	if isNewSite(t, s.dir) {
		t.Error("a replacement may open a first term")
	}
}

func TestThePaperAndTheFileAreOneKit(t *testing.T) {
	s := New(filepath.Join(t.TempDir(), "data"))
	_, first := post(t, s, "kit", request{Code: s.Code, Name: "Ridge"}, http.StatusOK)
	_, reloaded := post(t, s, "kit", request{Code: s.Code, Name: "Ridge "}, http.StatusOK)
	if first["printable"] != reloaded["printable"] {
		t.Error("a reload made a second kit for the same site")
	}
	_, renamed := post(t, s, "kit", request{Code: s.Code, Name: "Ridgeback"}, http.StatusOK)
	codeOn := func(page string) string { return regexp.MustCompile(`Site code (\w+)`).FindStringSubmatch(page)[1] }

	post(t, s, "start", request{Code: s.Code, New: true, Kit: first["kit"]}, http.StatusBadRequest)
	post(t, s, "start", request{Code: s.Code, Kit: first["kit"]}, http.StatusBadRequest)
	post(t, s, "start", request{Code: s.Code, New: true, Kit: renamed["kit"], Paper: codeOn(first["printable"])}, http.StatusBadRequest)
	if folder.IsServer(s.dir) {
		t.Fatal("the site began with a copy of another kit")
	}
	post(t, s, "start", request{Code: s.Code, New: true, Kit: renamed["kit"], Paper: codeOn(renamed["printable"])}, http.StatusOK)
}

func TestAPracticeSiteSaysSoInItsKit(t *testing.T) {
	s := New(filepath.Join(t.TempDir(), "data"))
	_, made := post(t, s, "kit", request{Code: s.Code, Name: "Ridge", Practice: true}, http.StatusOK)
	k, err := kit.Parse([]byte(made["kit"]))
	if err != nil || k.Name != "PRACTICE: Ridge" {
		t.Errorf("got %+v, %v", k, err)
	}
}
