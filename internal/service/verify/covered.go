package verify

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/folder"
)

const (
	// So many pages are in memory at once, at about 10 MB each.
	mostPagesAtOnce = 8
	mostFaults      = 20
)

// A Match is how a folder or an archive stands against a checkpoint.
type Match struct {
	Matches bool     `json:"matches"`
	Code    string   `json:"code"`
	Events  int      `json:"events"` // that the checkpoint covers
	Later   int      `json:"later"`  // entries that are there too, and that it does not cover
	Faults  []string `json:"faults"` // the first few
	// MissingPictures counts the covered pictures whose records are there, and whose bodies are not.
	MissingPictures int `json:"missing_pictures"`
}

func (m *Match) fault(format string, args ...any) {
	if len(m.Faults) < mostFaults {
		m.Faults = append(m.Faults, fmt.Sprintf(format, args...))
	}
}

// FolderAgainst works out a checkpoint's fingerprint from the sealed runs of a server's or a phone's folder.
// It takes nothing from the cache of decoded pages.
func FolderAgainst(dir string, keys folder.KeySource, c checkpoint.Checkpoint) (Match, error) {
	st, err := folder.ReadStore(dir, keys)
	if err != nil {
		return Match{}, err
	}
	defer st.Close()
	site, err := siteOf(dir, st)
	if err != nil {
		return Match{}, err
	}
	known := roster.Load(st, site)
	if c.Site != site {
		return Match{}, errors.New("the checkpoint is of another site")
	}
	if known.ServerRevoked(c.Server.Key) {
		return Match{}, errors.New("the server that signed the checkpoint has been revoked, so it proves nothing")
	}
	return runsAgainst(runstore.Open(st), known, c), nil
}

func runsAgainst(held *runstore.Store, known *roster.Roster, c checkpoint.Checkpoint) Match {
	match := Match{Code: c.Code(), Events: c.Events, Faults: []string{}}
	match.Later = held.Holdings().Index.Minus(c.Covers).Len()
	var sum event.SiteFingerprint
	var found event.Spans
	for pages := range slices.Chunk(c.Covers.Pages(), min(runtime.GOMAXPROCS(0), mostPagesAtOnce)) {
		for _, entries := range readPages(held, known, pages) {
			for _, span := range c.Covers.Within(entries.page) {
				for _, e := range event.Pointers(ledger.Between(entries.entries, span)) {
					found = found.Extend(e.Position.Span())
					sum.Add(e)
					switch {
					case e.Bare():
						match.MissingPictures++
					case e.Body == nil:
						match.fault("%s lacks the body of %s", event.NameEntities(e.Entities), e.Position)
					case entries.disputed.Has(e.Position):
						match.fault("%s has two different entries at %s", event.NameEntities(e.Entities), e.Position)
					}
				}
			}
		}
	}
	for _, span := range c.Covers.Minus(found) {
		match.fault("entries %s to %d are missing", span.First(), span.To)
	}
	if len(match.Faults) == 0 && sum.Sum() != c.Fingerprint {
		match.fault("the covered entries are all here, and give another fingerprint")
	}
	match.Matches = len(match.Faults) == 0
	return match
}

// pageEntries is what the sound runs of one page add up to.
type pageEntries struct {
	page     event.Span
	entries  []event.Entry // in order
	disputed event.Spans   // where two runs disagree
}

func readPages(held *runstore.Store, known *roster.Roster, pages []event.Span) []pageEntries {
	read := make([]pageEntries, len(pages))
	var workers errgroup.Group
	for i, page := range pages {
		workers.Go(func() error {
			read[i] = readPage(held, known, page)
			return nil
		})
	}
	_ = workers.Wait() // a run that cannot be read shows as missing entries
	return read
}

func readPage(held *runstore.Store, known *roster.Roster, page event.Span) pageEntries {
	read := pageEntries{page: page, entries: make([]event.Entry, page.Len())}
	for _, it := range held.InPage(page) {
		r, err := held.Read(it)
		if err != nil || known.Excludes(it.Signer, it.Span, it.Seal) || r.Verify(known) != nil {
			continue
		}
		entries, _ := r.Open() // there are none after an error
		for _, e := range entries {
			place := &read.entries[e.Position.Seq-page.From]
			switch {
			case place.Body == nil:
				*place = e
			case e.Body != nil && !bytes.Equal(place.Append(nil), e.Append(nil)):
				read.disputed = read.disputed.Union(event.Spans{e.Position.Span()})
			}
		}
	}
	read.entries = slices.DeleteFunc(read.entries, func(e event.Entry) bool { return e.Position.Seq == 0 })
	return read
}
