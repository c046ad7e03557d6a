package setup

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"lifeboat/internal/storage/folder"
)

func TestAKitFoundsItsSiteAfterARestart(t *testing.T) {
	for name, asNew := range map[string]bool{"as a new site": true, "as if to replace a server": false} {
		t.Run(name, func(t *testing.T) {
			s := New(filepath.Join(t.TempDir(), "data"))
			_, made := post(t, s, "kit", request{Code: s.Code, Name: "Ridge"}, http.StatusOK)
			s = New(s.dir)
			post(t, s, "start", request{Code: s.Code, New: asNew, Kit: made["kit"]}, http.StatusOK)
			if !isNewSite(t, s.dir) {
				t.Error("the server waits for phones that the site has never had")
			}
			if left, err := folder.KitsMade(s.dir); len(left) > 0 || err != nil {
				t.Errorf("the folder could found the site again: %v", err)
			}
		})
	}
}

func TestAKitFromBeforeARestartGivesWayToANewOne(t *testing.T) {
	s := New(filepath.Join(t.TempDir(), "data"))
	_, first := post(t, s, "kit", request{Code: s.Code, Name: "Ridge"}, http.StatusOK)
	s = New(s.dir)
	_, second := post(t, s, "kit", request{Code: s.Code, Name: "Ridge"}, http.StatusOK)
	_, refusal := post(t, s, "start", request{Code: s.Code, New: true, Kit: first["kit"]}, http.StatusBadRequest)
	if !strings.Contains(refusal["error"], "choose the newer file") {
		t.Errorf("the advice is %q", refusal["error"])
	}
	_, refusal = post(t, s, "start", request{Code: s.Code, New: true, Kit: second["kit"], Paper: "0000000g"}, http.StatusBadRequest)
	if strings.Contains(refusal["error"], "destroy") {
		t.Errorf("the advice on a mistyped code is %q", refusal["error"])
	}
	post(t, s, "start", request{Code: s.Code, New: true, Kit: second["kit"]}, http.StatusOK)
}
