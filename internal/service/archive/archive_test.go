package archive_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/archive"
	"lifeboat/internal/storage/store/storetest"
)

type source struct {
	entries []event.Entry
	server  trust.Server
}

func (s source) Entries(visit func(*event.Entry) error) error {
	for _, e := range event.Pointers(s.entries) {
		if err := visit(e); err != nil {
			return err
		}
	}
	return nil
}

func (source) Authors() map[event.PhoneID]string { return map[event.PhoneID]string{0xab: "amal"} }

func (source) Keyring() restricted.Keyring { return nil }

func (s source) SignArchive(sum event.Hash) (trust.Cert, trust.Signature) {
	return s.server.Cert, s.server.Secret.Sign(trust.ForArchive, sum[:])
}

func (s source) lines(t *testing.T) []string {
	var text bytes.Buffer
	storetest.Must(t, archive.Write(&text, s, "whole"))
	return slices.Collect(strings.Lines(text.String()))
}

// smallHistory has two terms with pages of four. Its checkpoint leaves out the first term's late tail, and the last entry.
func smallHistory(t *testing.T) (source, checkpoint.Checkpoint) {
	s := source{server: runtest.NewSite(t, 1).Identity.Server}
	terms := []event.Term{event.NewTerm(1, 0xabc0).WithPageSize(4), event.NewTerm(900, 0xf0000000).WithPageSize(4)}
	c := checkpoint.Checkpoint{Covers: event.Spans{{Term: terms[0], From: 1, To: 6}, {Term: terms[1], From: 1, To: 4}}, Events: 10}
	var sum event.SiteFingerprint
	for i := range 12 {
		e := event.Entry{Position: event.Position{Term: terms[i/7], Seq: uint32(i%7 + 1)}, Stamped: 1000, Essential: i%2 == 0, Counts: []uint32{uint32(i)}}
		e.Event = event.Event{ID: event.ID{Phone: 0xab, Boot: 1 << 47, Counter: uint32(i + 1)}, Time: int64(300 - 100*i), Kind: `dose,"body":é`}
		e.Entities = []event.Entity{{Type: "patient", Key: fmt.Sprint("P-", i%5)}}
		e.Body = fmt.Appendf(nil, `{"mg": %d,"body":"é\u00e9"} `, 100+i)
		if i%4 == 3 {
			e.Entities = append(e.Entities, event.Entity{Type: "unit", Key: "B-1"})
			e.Counts = append(e.Counts, 200)
			e.After = event.ID{Phone: 0xab, Boot: 5, Counter: 9}
			e.Fields = event.Write{Replaces: []event.ID{e.After}}.Fields().With(200, "\xff")
			e.Seen.All = event.Spans{{Term: terms[0], From: 1, To: 2}, {Term: terms[0], From: 5, To: 5}, {Term: terms[1], From: 1, To: 1}}
		}
		if c.Covers.Has(e.Position) {
			sum.Add(&e)
		}
		s.entries = append(s.entries, e)
	}
	c.Fingerprint = sum.Sum()
	return s, c.SignedBy(s.server)
}

// A checker gives its faults, which are empty if the archive matches.
type checker func(t *testing.T, lines []string, c checkpoint.Checkpoint) string

func inGo(t *testing.T, lines []string, c checkpoint.Checkpoint) string {
	report, err := archive.Verify(strings.NewReader(strings.Join(lines, "")), c)
	storetest.Must(t, err)
	return strings.Join(report.Faults, "\n")
}

func inPython(t *testing.T, lines []string, c checkpoint.Checkpoint) string {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("there is no python3")
	}
	dir := t.TempDir()
	storetest.Must(t, os.WriteFile(filepath.Join(dir, "a"), []byte(strings.Join(lines, "")), 0o600))
	storetest.Must(t, os.WriteFile(filepath.Join(dir, "c"), c.Text(), 0o600))
	cmd := exec.CommandContext(t.Context(), "python3", "../../../scripts/check-archive.py", filepath.Join(dir, "a"), filepath.Join(dir, "c"))
	out, err := cmd.Output()
	if err == nil {
		return ""
	} else if !bytes.Contains(out, []byte("DOES NOT MATCH")) {
		t.Fatalf("the script gave no verdict: %v\n%s", err, out)
	}
	return string(out)
}

func withBothCheckers(t *testing.T, test func(*testing.T, checker)) {
	for name, check := range map[string]checker{"go": inGo, "python": inPython} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, check)
		})
	}
}

func TestAnyOneEventRemovedEditedDoubledOrSwappedIsNamed(t *testing.T) {
	s, c := smallHistory(t)
	lines := s.lines(t)
	withBothCheckers(t, func(t *testing.T, check checker) {
		if faults := check(t, lines, c); faults != "" {
			t.Fatalf("the true archive fails:\n%s", faults)
		}
		for i, e := range s.entries {
			t.Run(e.Position.String(), func(t *testing.T) {
				t.Parallel()
				for how, changed := range tamperings(s, lines, i) {
					faults := check(t, changed, c)
					for _, entity := range e.Entities {
						if !strings.Contains(faults, entity.Key) {
							t.Errorf("%s: %s is not named in:\n%s", how, entity.Key, faults)
						}
					}
				}
			})
		}
	})
}

// tamperings is the archives with one entry changed. The first line is the header.
func tamperings(s source, lines []string, entry int) map[string][]string {
	at := entry + 1
	with := func(changes map[int]string) []string {
		changed := slices.Clone(lines)
		for i, line := range changes {
			changed[i] = line
		}
		return changed
	}
	all := map[string][]string{"removed": with(map[int]string{at: ""}), "doubled": with(map[int]string{at: lines[at] + lines[at]})}
	for old, edited := range map[string]string{
		`"mg": 1`: `"mg": 9`, `"P-`: `"Q-`, `"stamped":1`: `"stamped":2`, `"kind":`: `"kind":"x","kind":`,
		// These leave the fingerprint as it is.
		`"time":`: `"key":"Q-1","time":`, `"count":`: `"kind":"x","count":`, `"id":"`: `"id":"0x`,
	} {
		all["edited to "+edited] = with(map[int]string{at: strings.Replace(lines[at], old, edited, 1)})
	}
	for other := at + 1; other <= len(s.entries); other++ {
		position, rest, _ := strings.Cut(lines[at], ",")
		otherPosition, otherRest, _ := strings.Cut(lines[other], ",")
		all[fmt.Sprint("swapped with line ", other)] = with(map[int]string{at: lines[other], other: lines[at]})
		all[fmt.Sprint("given the position of line ", other)] = with(map[int]string{at: position + "," + otherRest, other: otherPosition + "," + rest})
	}
	return all
}

// A stolen server can sign an archive of any history. Only the checkpoint stands in its way.
func TestAForgeryThatIsSignedAfreshStillFails(t *testing.T) {
	s, c := smallHistory(t)
	withBothCheckers(t, func(t *testing.T, check checker) {
		for i, e := range s.entries {
			edited := source{slices.Clone(s.entries), s.server}
			edited.entries[i].Body = []byte(`{}`)
			removed := source{slices.Delete(slices.Clone(s.entries), i, i+1), s.server}
			for _, forged := range []source{edited, removed} {
				if faults := check(t, forged.lines(t), c); (faults != "") != c.Covers.Has(e.Position) {
					t.Errorf("with %s forged, the faults are %q", e.Position, faults)
				}
			}
		}
	})
}

func TestACutOrForeignArchiveFails(t *testing.T) {
	s, c := smallHistory(t)
	lines := s.lines(t)
	foreign := source{s.entries, runtest.NewSite(t, 2).Identity.Server}
	renamed := append([]string{strings.Replace(lines[0], "amal", "bea", 1)}, lines[1:]...)
	withBothCheckers(t, func(t *testing.T, check checker) {
		for i, bad := range [][]string{lines[:len(lines)-1], foreign.lines(t), renamed, append(slices.Clone(lines), lines[1])} {
			if check(t, bad, c) == "" {
				t.Errorf("archive %d passes", i)
			}
		}
	})
}
