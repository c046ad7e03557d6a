package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// A sealedSite has lost the server of a long mission. Its replacement has two slow cores, and no phone has connected to it.
type sealedSite struct {
	*site
	first       trust.Server
	lines       []string // the history
	fingerprint event.Hash
}

// newSealedSite lets a test write something more into each page.
func newSealedSite(t *testing.T, more ...event.Write) *sealedSite {
	cfg := shortPaged
	cfg.Workers = 2
	s := &sealedSite{site: newSite(t, cfg, make([]phone.Config, 3)...)}
	for page := range longPages {
		for i := range shortPage {
			w := event.Write{Entities: []event.Entity{longStay}, Kind: "note", Body: fmt.Appendf(nil, `{"text":"%d of %d"}`, i, page)}
			if i < len(more) {
				w = more[i]
			}
			must(s.phones[0].Write(s.now, w))
		}
		s.run(100 * time.Millisecond)
		s.now.Wall += time.Hour.Milliseconds()
	}
	s.syncAll()
	s.first, s.lines, s.fingerprint = s.cfg.Identity, s.history(), s.server.Status().Fingerprint
	s.replace()
	s.jobsInATick = 1
	return s
}

// changePhones has a function alter each phone's disk.
func (s *sealedSite) changePhones(change func(*memstore.Store)) {
	for i, disk := range s.stores {
		change(disk)
		s.phones[i] = must(phone.Open(disk, phone.Config{Random: s.random}))
	}
}

// A listing is a volume's line for one page.
type listing struct {
	_           struct{} `cbor:",toarray"`
	Number      int
	Seal        uint64
	Fingerprint event.Hash
}

// relist signs every volume again, as the first server or its thief could. If edit leaves no lines, it has the form of 0.8.0.
func (s *sealedSite) relist(edit func([]listing) []listing) {
	s.changePhones(func(disk *memstore.Store) {
		held := directory.Open(disk)
		parts := held.Read(held.Holding())
		held.Fit(0, 0)
		for _, p := range parts {
			if p.Name.Kind == directory.OfVolume {
				var charts any
				var lines []listing
				rest := must(pack.DecodeFirst(p.Data, &charts))
				must(0, pack.Decode(rest, &lines))
				p.Data = slices.Clone(p.Data[:len(p.Data)-len(rest)])
				if lines = edit(lines); len(lines) > 0 {
					p.Data = append(p.Data, pack.Encode(lines)...)
				}
				digest := p.Digest()
				p.Signature = s.first.Secret.Sign("lifeboat 1 directory\n", digest[:])
			}
			held.Keep(p)
		}
	})
}

// rebuild connects the phones. It calls a function at the first moment at which the site is whole with pages still to be
// decoded, and reports whether there was one. It ends once the server has given its last word.
func (s *sealedSite) rebuild(whileSealed func()) (wasWholeEarly bool) {
	s.t.Helper()
	s.afterJob = func() {
		status := s.server.Status()
		if status.State == server.Whole && s.server.LastCheckDue() != slices.Contains(status.Except, report.LastCheck) {
			s.t.Fatalf("the last check is due: %v; the exceptions are %q", s.server.LastCheckDue(), status.Except)
		}
		if newest, ok := s.server.Checkpoint(); ok && newest.Server.Key == s.cfg.Identity.Cert.Key && s.server.LastCheckDue() {
			s.t.Fatal("it signed a checkpoint before it had checked its history")
		}
		if status.State == server.Whole && s.server.Deferring() && !wasWholeEarly {
			wasWholeEarly = true
			whileSealed()
		}
	}
	s.connect(s.phones...)
	s.run(30 * time.Second)
	s.afterJob = nil
	return wasWholeEarly
}

func (s *sealedSite) expectSameHistory(exceptions ...string) {
	s.t.Helper()
	status := s.expect(server.Whole, len(s.lines))
	_, verdict := s.server.EarlierCheckpoint()
	if status.Fingerprint != s.fingerprint || verdict != checkpoint.Matches || status.Missing > 0 || !slices.Equal(status.Except, exceptions) {
		s.t.Errorf("its checkpoint %s, and its status is %+v", verdict, status)
	}
	if !slices.Equal(s.history(), s.lines) {
		s.t.Error("its history differs")
	}
}

func TestASiteIsWholeBeforeItsOldPagesAreDecoded(t *testing.T) {
	s := newSealedSite(t)
	for rebuilds := 1; rebuilds <= 2; rebuilds++ {
		if !s.rebuild(func() { s.expectSameHistory(report.LastCheck) }) {
			t.Errorf("rebuild %d waited for every page to be decoded", rebuilds)
		}
		s.expectSameHistory()
		s.syncAll()
		s.replace()
	}
}

func TestARestartInTheLastCheckLosesNothing(t *testing.T) {
	s := newSealedSite(t)
	s.connect(s.phones...)
	for began := s.now.Mono; !s.server.InLastCheck(); s.run(20 * time.Millisecond) {
		if s.now.Mono-began > time.Minute {
			t.Fatal("the last check never came")
		}
	}
	s.jobs = nil
	s.restart()
	s.rebuild(func() { s.expectSameHistory(report.LastCheck) })
	s.expectSameHistory()
}

func TestPagesAreDecodedFirstUnlessTheDirectoryListsThemTruly(t *testing.T) {
	for name, edit := range map[string]func([]listing) []listing{
		"volumes of 0.8.0":    func([]listing) []listing { return nil },
		"a false fingerprint": func(lines []listing) []listing { lines[0].Fingerprint[0]++; return lines },
		"no such page":        func(lines []listing) []listing { lines[0].Number = directory.VolumePages; return lines },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSealedSite(t)
			s.relist(edit)
			if s.rebuild(func() {}) {
				t.Error("it was whole before it had decoded them")
			}
			s.expectSameHistory()
		})
	}
}

func TestRevokingTheDirectorysSignerTakesBackItsWord(t *testing.T) {
	s := newSealedSite(t)
	revoked := s.rebuild(func() {
		must(0, s.server.RevokeServer(s.root, s.first.Cert.Key))
		if state := s.server.Status().State; state != server.Rebuilding {
			t.Errorf("it is still %s", state)
		}
	})
	if s.expect(server.Whole, len(s.lines)); !revoked || !slices.Equal(s.history(), s.lines) {
		t.Errorf("revoked: %v; the history must be the same", revoked)
	}
}

// forgePage changes a note on some phones, and seals its page with a key. It returns the old seal and the new.
func (s *sealedSite) forgePage(phones int, secret trust.Secret) (genuine, forged uint64) {
	s.changePhones(func(disk *memstore.Store) {
		if phones--; phones < 0 {
			return
		}
		runs := runstore.Open(disk)
		it := runs.Items()[directory.VolumePages] // the first of its volume
		page := must(runs.Read(it))
		entries := must(page.Open())
		entries[1].Body = []byte(`{"text":"forged"}`)
		page = run.Signer{Term: it.Signer, Secret: secret}.Seal(entries, run.Page, codec.Best)
		runs.Remove(it)
		_, _, err := runs.Add(page)
		must(0, err)
		genuine, forged = it.Seal, page.Seal.ID()
	})
	return genuine, forged
}

func TestAPageWithAFalseSealIsFetchedElsewhereThoughTheDirectoryListsIt(t *testing.T) {
	s := newSealedSite(t)
	genuine, forged := s.forgePage(2, must(trust.NewSecret(s.random)))
	s.relist(func(lines []listing) []listing {
		if lines[0].Seal == genuine {
			lines = append(lines, listing{Seal: forged, Fingerprint: lines[0].Fingerprint})
		}
		return lines
	})
	s.rebuild(func() { s.expectSameHistory(report.LastCheck) })
	s.expectSameHistory()
}

func TestAPageThatAThiefHasSealedIsFoundOut(t *testing.T) {
	for _, listedToo := range []bool{false, true} {
		s := newSealedSite(t)
		genuine, forged := s.forgePage(len(s.phones), s.first.Secret)
		s.relist(func(lines []listing) []listing {
			if listedToo && lines[0].Seal == genuine {
				lines[0].Seal = forged
			}
			return lines
		})
		early := s.rebuild(func() {})
		if _, verdict := s.server.EarlierCheckpoint(); early != listedToo || verdict != checkpoint.Differs || s.server.Status().State == server.Whole {
			t.Errorf("listed: %v. It was whole early: %v. Now it is %s, and its checkpoint %s", listedToo, early, s.server.Status().State, verdict)
		}
	}
}

func TestPagesWithPicturesStaySealedToo(t *testing.T) {
	s := newSealedSite(t, event.Write{Entities: []event.Entity{shortStay}, Kind: "photo", Body: fmt.Appendf(nil, `{"data":"%040000d"}`, 1)})
	// The pictures themselves come long after the text.
	pictures := map[*memstore.Store][]run.Run{}
	s.changePhones(func(disk *memstore.Store) {
		runs := runstore.Open(disk)
		for _, it := range slices.Clone(runs.Large()) {
			pictures[disk] = append(pictures[disk], must(runs.Read(it)))
			runs.Remove(it)
		}
	})
	early := s.rebuild(func() {
		if status := s.server.Status(); status.Fingerprint != s.fingerprint || status.Events != len(s.lines)-longPages {
			t.Errorf("it is whole with another fingerprint, or with its pictures: %+v", status)
		}
		s.changePhones(func(disk *memstore.Store) {
			for _, picture := range pictures[disk] {
				_, _, err := runstore.Open(disk).Add(picture)
				must(0, err)
			}
		})
		clear(s.conns)
		s.connect(s.phones...)
	})
	if s.expectSameHistory(); !early {
		t.Error("it waited for every page to be decoded")
	}
}
