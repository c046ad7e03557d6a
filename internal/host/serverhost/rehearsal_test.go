package serverhost

import (
	"crypto/rand"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

func siteWithPages(t *testing.T, cfg Config, pages int) testServer {
	cfg.Dir = t.TempDir()
	cfg.Server.PageSize = 4
	check(folder.Init(cfg.Dir, must(kit.New("Test", nil, time.Now(), rand.Reader))))
	s := run(t, cfg)
	p := s.enrol()
	s.enrol()
	s.enrol()
	for range 4 * pages {
		must(p.Write(dose))
	}
	eventually(t, "every write is safe", func() (safe bool) {
		check(s.Peek(t.Context(), func(core *server.Server) {
			saved, _ := core.Saved()
			safe = saved.Len() == 4*pages
		}))
		return safe
	})
	return s
}

func TestALongHistoryIsRehearsedInParts(t *testing.T) {
	t.Parallel()
	const pages = 2*pagesInPart + 1
	s := siteWithPages(t, Config{}, pages)
	if got := must(s.Rehearse(t.Context())); !got.Matches || got.Entries != 4*pages || got.Phones != 3 {
		t.Errorf("%+v", got)
	}
	var kept Rehearsals
	s.folder.LoadRehearsals(&kept)
	if kept.Passed.IsZero() || kept.Running != nil {
		t.Errorf("a restart would find %+v", kept)
	}
}

func TestASampleIsRehearsedByItselfAndOnceADay(t *testing.T) {
	t.Parallel()
	const retry = 20 * time.Millisecond
	s := siteWithPages(t, Config{SampleRetry: retry}, 20)
	eventually(t, "a sample passes", func() bool { return !s.Rehearsals().Sampled.IsZero() })
	first := s.Rehearsals()
	if first.Sample.Entries > 4*(pagesInSample+1) || !first.Passed.IsZero() {
		t.Errorf("the sample was %+v, and the whole passed at %v", first.Sample, first.Passed)
	}
	time.Sleep(25 * retry)
	if now := s.Rehearsals(); now.Sample != first.Sample || now.Running != nil {
		t.Errorf("another was taken on the same day: %+v", now)
	}
}
