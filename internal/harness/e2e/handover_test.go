package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

type received struct {
	Recovered, Shares, Missing int
	Writes                     struct {
		New, Known int
		ForReview  int `json:"for_review"`
	}
	Summary []string
}

func (s *site) handOver(name string) string {
	file := s.path(name + ".handover")
	run(s.t, "phone", "handover", "--data", s.path(name), "--out", file)
	return file
}

func (s *server) receive(file string) (r received) {
	s.t.Helper()
	check(s.t, json.Unmarshal([]byte(run(s.t, "receive", "--data", s.dir, "--json", file)), &r))
	return r
}

func TestALaptopsFileHasEveryEnrolmentAndEachSiteTakesItsOwn(t *testing.T) {
	t.Parallel()
	laptop := filepath.Join(t.TempDir(), "laptop")
	folders := []string{laptop, filepath.Join(laptop, "sites", "lifeboat-site-2"), filepath.Join(laptop, "sites", "lifeboat-site-3")}
	var servers []*server
	for _, names := range [][]string{{"trial"}, {"laptop", "laptop-again"}} {
		site, first := newSite(t)
		phones := site.enrol(first, append(names, "amal", "bea", "chen")...)
		write("safe", 1, phones...)
		first.stop()
		for _, p := range phones {
			p.stop()
		}
		for _, name := range names { // one at a time, so that none carries another's writes
			p := site.runPhone(name)
			write("local", 2, p)
			p.stop()
			check(t, os.CopyFS(folders[0], os.DirFS(site.path(name))))
			folders = folders[1:]
		}
		for _, name := range []string{"amal", "bea", "chen"} {
			site.runPhone(name)
		}
		again := site.serve("first", first.address())
		again.await("caught-up", len(phones))
		servers = append(servers, again)
	}
	file := filepath.Join(t.TempDir(), "laptop.handover")
	run(t, "phone", "handover", "--data", laptop, "--out", file)
	for i, want := range []int{2, 4} {
		if brought := servers[i].receive(file); brought.Writes.New != want {
			t.Errorf("site %d was brought %+v", i, brought)
		}
	}
	flipBits(t, filepath.Join(laptop, "sites", "lifeboat-site-3"), ".v1")
	damaged(t, laptop, "lifeboat-site-3")
}

func TestAFileBringsAnOutboxOnceAndNeverMakesTheSiteWhole(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen", "ambulance")
	ambulance := phones[3]
	write("safe", 3, phones...)
	first.destroy()
	for _, p := range phones[:3] { // or they would carry the ambulance's writes
		p.stop()
	}
	write("local", 300, ambulance)
	file := site.handOver("ambulance")
	write("local", 1, ambulance)
	ambulance.stop()
	sound, err := os.ReadFile(file)
	check(t, err)
	if bytes.Contains(sound, []byte("ketamine")) || bytes.Contains(sound, []byte("ambulance")) {
		t.Error("the file can be read")
	}

	for _, name := range []string{"amal", "bea", "chen"} {
		site.runPhone(name)
	}
	second := site.blank("second", first.address())
	second.await("caught-up", 12)
	flipped := slices.Clone(sound)
	flipped[len(flipped)-100] ^= 1
	for cause, bad := range map[string][]byte{"damaged": flipped, "cut short": sound[:len(sound)-1], "not a phone's handover": nil} {
		check(t, os.WriteFile(site.path("bad"), bad, 0o600))
		refused(t, cause, "receive", "--data", second.dir, site.path("bad"))
	}
	_, foreign := newSite(t)
	refused(t, "another site", "receive", "--data", foreign.dir, file)
	second.await("caught-up", 12)

	brought := second.receive(file)
	if brought.Writes.New != 300 || brought.Writes.Known > 9 { // it may still carry the others' writes, if those had to wait for the server
		t.Errorf("the file brought %+v", brought)
	}
	if st := second.await("caught-up", 312); !slices.Equal(st.Unheard, []string{"ambulance"}) {
		t.Errorf("unheard: %v", st.Unheard)
	}
	if got := second.receive(file); got.Writes.Known != 300+brought.Writes.Known || !strings.Contains(got.Summary[1], "nothing that this server lacks") {
		t.Errorf("the same file again brought %+v", got)
	}
	site.runPhone("ambulance")
	second.await("whole", 313)
	hasEachOnce(t, second.export(), phones...)
	eventually(t, "the phone's outbox is empty", func() bool { return second.receive(site.handOver("ambulance")).Writes.Known == 0 })
	if got := second.rehearse(); !got.Matches || got.Entries != 313 {
		t.Errorf("the phones do not have what the file brought: %+v", got)
	}
}

func TestTheWritesInARevokedPhonesFileAreHeldForReview(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	phones := site.enrol(server, "amal", "bea", "chen", "stolen")
	write("safe", 1, phones...)
	server.stop()
	stopAll(phones[:3]) // or they would carry its writes
	write("local", 2, phones[3])
	phones[3].stop()
	for _, p := range phones[:3] {
		site.runPhone(p.name)
	}
	server = site.serve("first", server.address())
	run(t, "revoke", "phone", "--data", server.dir, "stolen")
	if got := server.receive(site.handOver("stolen")); got.Writes.ForReview != 2 || got.Writes.New != 0 {
		t.Errorf("the file brought %+v", got)
	}
	server.await("whole", 4)
	if held := run(t, "review", "list", "--data", server.dir); strings.Count(held, "drug_dose") != 2 {
		t.Errorf("held for review: %s", held)
	}
}

// siteInShares has six phones with small budgets, of which no one can read the history and any two can.
func siteInShares(t *testing.T, writes int) (*site, *server, []*phone) {
	names := []string{"amal", "bea", "chen", "dara", "eli", "fay"}
	site, first := newSite(t)
	first.stop()
	s := site.serve("first", first.address(), "--rig", `{"PageSize":64}`)
	s.url = first.url // a rigged server prints more than that
	var phones []*phone
	for _, p := range site.enrol(s, names...) {
		p.stop()
		phones = append(phones, site.runPhone(p.name, "--budget", "400kB", "--sync", "1s"))
	}
	for i := range writes {
		phones[i%len(phones)].input(fmt.Sprintf(`{"type":"patient","key":"P-%d","kind":"note","body":{"text":"%s"}}`, i%7, noise(12)))
	}
	awaitAll("safe", phones...)
	s.awaitAnyTwoOf(len(phones), "the old pages are in shares alone", func() bool {
		coded := strings.Contains(run(t, "status", "--data", s.dir), "Any 2 of these 6 phones")
		history, _, _ := try("phone", "export", "--partial", site.path("amal"))
		return coded && strings.Count(history, "\n") < writes
	})
	return site, s, phones
}

func TestFilesAloneRebuildAHistoryThatIsInShares(t *testing.T) {
	t.Parallel()
	const writes = 640
	site, first, phones := siteInShares(t, writes)
	eventually(t, "a phone has a checkpoint", func() bool {
		_, _, err := try("checkpoint", "--data", site.path("amal"))
		return err == nil
	})
	first.destroy()
	for _, p := range phones {
		p.stop()
	}
	second := site.blank("second", first.address())
	if got := second.receive(site.handOver("amal")); got.Shares == 0 || got.Missing == 0 {
		t.Errorf("the first file brought %+v", got)
	}
	second.kill() // the first file's symbols must be on the disk
	second = site.serve("second", first.address())
	if got := second.receive(site.handOver("bea")); got.Recovered == 0 || got.Missing != 0 {
		t.Errorf("the second file brought %+v", got)
	}
	hasEachOnce(t, run(t, "export", "--data", second.dir, "--partial"), phones...)
	eventually(t, "the files' checkpoint matches", func() bool {
		return strings.Contains(run(t, "status", "--data", second.dir, "--json"), `"verdict":"matches"`)
	})
	if st := second.status(); st.Events != writes || st.State == "whole" {
		t.Errorf("the status is %+v", st)
	}
}
