package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

type rehearsal struct {
	Matches                  bool
	Phones, Entries, Missing int
	Seconds                  float64
	WaitingForPhones         int `json:"waiting_for_phones"`
	Lost                     []struct {
		Phone           string
		Entries, Shares int
	}
}

func (s *server) rehearse() (r rehearsal) {
	s.t.Helper()
	out, log, err := try("rehearse", "--data", s.dir, "--json")
	if json.Unmarshal([]byte(out), &r) != nil || r.Matches != (err == nil) {
		s.t.Fatalf("rehearse printed %q and %q, and ended in %v", out, log, err)
	}
	return r
}

func (s *server) term() string {
	var st struct{ Term string }
	check(s.t, json.Unmarshal([]byte(run(s.t, "status", "--data", s.dir, "--json")), &st))
	return st.Term
}

// rot overwrites a running phone's files in place, and tells it nothing.
func (s *site) rot(name string) {
	segments, err := filepath.Glob(filepath.Join(s.path(name), "phone", "*-*"))
	check(s.t, err)
	for _, path := range segments {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		check(s.t, err)
		info, err := file.Stat()
		check(s.t, err)
		_, err = file.Write(make([]byte, info.Size()))
		check(s.t, err)
		check(s.t, file.Close())
	}
}

func TestARehearsalRestsOnThePhonesAloneAndChangesNothing(t *testing.T) {
	t.Parallel()
	const writes = 640
	_, server, phones := siteInShares(t, writes)
	logged := len(server.stderr.String())
	before := server.await("whole", writes)
	term := server.term()
	if got := server.rehearse(); !got.Matches || got.Phones != 6 || got.Entries != writes || got.Seconds == 0 || len(got.Lost) > 0 {
		t.Errorf("with every phone: %+v", got)
	}
	if after := server.await("whole", writes); after.Fingerprint != before.Fingerprint {
		t.Errorf("the site went from %+v to %+v", before, after)
	}
	if server.term() != term { // only a pause may have changed it
		eventually(t, "the log tells of a new pause", func() bool { return strings.Contains(server.stderr.String()[logged:], "has stood still") })
	}
	if _, err := os.Stat(filepath.Join(server.dir, "scratch")); err == nil {
		t.Error("the scratch copy is still there")
	}
	for _, p := range phones[2:] {
		p.stop()
	}
	if got := server.rehearse(); !got.Matches || got.Phones != 2 {
		t.Errorf("with the two phones that are promised to be enough: %+v", got)
	}
	phones[1].stop()
	if got := server.rehearse(); got.Matches || got.Missing == 0 || got.WaitingForPhones != 1 {
		t.Errorf("with one phone: %+v", got)
	}
}

func TestARehearsalFindsWhatPhonesHaveSilentlyLost(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	if got := server.rehearse(); got.Matches {
		t.Errorf("a site with no record passed: %+v", got)
	}
	phones := site.enrol(server, "amal", "bea", "chen")
	write("safe", 20, phones...)
	site.rot("bea")
	got := server.rehearse()
	if !got.Matches || len(got.Lost) != 1 || got.Lost[0].Phone != "bea" || got.Lost[0].Entries != 60 {
		t.Errorf("with one rotten phone: %+v", got)
	}
	for _, p := range phones {
		site.rot(p.name)
	}
	if got := server.rehearse(); len(got.Lost) < 2 {
		t.Errorf("with three: %+v", got)
	}
}
