package ledger

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/model/event"
)

// A volume's digest is written once none of its pages has changed for this long.
const digestAfter = 3 * time.Second

// A digest is all that the ledger keeps in memory of one volume's filed pages. A start reads it in place of their summaries
// and tables of contents, which are thirty times the size. It is used only if each of its pages still has the runs and the
// files that it had. A digest need not have every page of its volume.
type digest struct {
	_        struct{} `cbor:",toarray"`
	Maker    string   // see Options.maker
	Pages    []digestPage
	Postings postingList
	Stamps   stampList
}

type digestPage struct {
	_               struct{} `cbor:",toarray"`
	Page            event.Span
	State           pageState
	Source          uint64
	BaseFingerprint event.Hash
	Files           []digestFile // the base, and any supplement
	Notes           pageNotes    // less the edges that end within the digest
}

type digestFile struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	Size     int
	Contents section
	Inflated uint32
}

func digestName(volume event.Position) string {
	return fmt.Sprintf("%016x-%08x.digest2", uint64(volume.Term), volume.Seq)
}

// maker names all that a digest depends on beyond its pages. Postings that were made with another kinship would hide charts.
func (o Options) maker() string { return fmt.Sprint(o.Release, " ", o.Kinship != nil) }

// digestJob returns a job that writes a digest which is due, or nil.
func (l *Ledger) digestJob() Job {
	if l.digesting || len(l.postponed) > 0 || l.now < l.nextDigestAt {
		return nil
	}
	for _, volume := range slices.SortedFunc(maps.Keys(l.undigested), event.Position.Compare) {
		if l.now-l.undigested[volume] < digestAfter {
			continue
		}
		delete(l.undigested, volume)
		if pages := l.filedIn(volume); len(pages) > 1 {
			l.digesting = true
			return func() func() {
				_ = l.files.writeDigest(volume, pages) // without it, the next start takes a little longer
				return func() { l.digesting = false }
			}
		}
	}
	l.nextDigestAt = l.now + digestAfter/4
	return nil
}

func (l *Ledger) filedIn(volume event.Position) (pages []*decodedPage) {
	first, _ := findPage(l.sorted, volume.Page())
	for _, s := range l.sorted[first:] {
		if start, _ := volumeOf(s.page); start != volume {
			break
		}
		if s.base != nil && s.deferred == nil {
			pages = append(pages, s)
		}
	}
	return pages
}

func (f *files) writeDigest(volume event.Position, pages []*decodedPage) error {
	d := digest{Maker: f.options.maker()}
	byBoot := map[event.ID][]int{} // each boot's stretches, by their places in the digest
	for _, s := range pages {
		summary, err := f.summaryOf(s.base)
		if err != nil {
			return err
		}
		c, err := s.base.contents.read(f.reader(s.base.name))
		if err != nil {
			return err
		}
		if s.supplement != nil {
			rest, err := readSummary(s.supplement.size, f.reader(s.supplement.name))
			if err != nil {
				return err
			}
			summary.Notes.Referred = rest.Notes.Referred
		}
		d.Pages = append(d.Pages, s.digestPage(summary.Notes))
		d.Postings = d.Postings.union(f.postingsOf(s.page, c.entities()))
		d.Stamps.extend(listStamps(summary.Authors, volume.Term), byBoot)
	}
	stampedHere := func(id event.ID) bool {
		return slices.ContainsFunc(byBoot[id.OfBoot()], func(i int) bool {
			return d.Stamps.Stretches[i].From <= id.Counter && id.Counter <= d.Stamps.Stretches[i].To
		})
	}
	for i := range d.Pages {
		notes := &d.Pages[i].Notes
		for _, named := range []*[]namedCounters{&notes.Named, &notes.Referred} {
			*named = packNamed(slices.DeleteFunc(slices.Collect(unpackNamed(*named)), stampedHere))
		}
	}
	return f.fileCache.Put(digestName(volume), func(w io.Writer) error {
		_, err := w.Write(encodeEnding(&d))
		return err
	})
}

// extend adds the stamps of the next page, and joins the stretches that go on in it.
func (list *stampList) extend(page stampList, byBoot map[event.ID][]int) {
	list.Links, list.Outside = append(list.Links, page.Links...), append(list.Outside, page.Outside...)
	list.Ends = joinEnds(list.Ends, page.Ends)
	for _, next := range page.Stretches {
		if own := byBoot[next.Boot]; len(own) > 0 && list.Stretches[own[len(own)-1]].Precedes(next.Stretch) {
			list.Stretches[own[len(own)-1]].Join(next.Stretch)
		} else {
			byBoot[next.Boot] = append(own, len(list.Stretches))
			list.Stretches = append(list.Stretches, next)
		}
	}
}

func (s *decodedPage) digestPage(notes pageNotes) digestPage {
	p := digestPage{Page: s.page, Source: s.base.source, BaseFingerprint: s.base.fingerprint, Notes: notes}
	p.State = pageState{Known: s.known, Essential: s.essential, Held: s.held, Fingerprint: s.fingerprint, SliceSeal: s.slice.seal, Lacking: s.slice.lacking}
	p.State.Pictures, p.State.Detached = s.pictures, s.detached
	for _, f := range s.files() {
		p.Files = append(p.Files, digestFile{Name: f.name, Size: f.size, Contents: f.contents, Inflated: f.inflated})
	}
	return p
}

func (f digestFile) file() file {
	return file{name: f.Name, size: f.Size, contents: f.Contents, inflated: f.Inflated}
}

// readDigest gives a volume's digest and its decoded pages, or none if it is missing, damaged or out of date.
// It is told the size of each file in the file cache.
func (f *files) readDigest(volume event.Position, sizes map[string]int) (d digest, pages []*decodedPage) {
	name := digestName(volume)
	if _, err := readEnding(sizes[name], f.reader(name), &d); err != nil || d.Maker != f.options.maker() {
		return digest{}, nil
	}
	for _, p := range d.Pages {
		items := slices.Clone(f.runStore.InPage(p.Page))
		s := p.State.decodedPage(p.Page, items)
		s.base = &base{file: p.Files[0].file(), source: p.Source, fingerprint: p.BaseFingerprint}
		current := s.base.name == baseName(p.Page, items)
		if len(p.Files) > 1 {
			s.supplement = new(p.Files[1].file())
			current = s.supplement.name == supplementName(p.Page, items)
		}
		if !current || !p.State.provedBy(items) || slices.ContainsFunc(s.files(), func(one *file) bool { return sizes[one.name] != one.size }) {
			return digest{}, nil
		}
		pages = append(pages, s)
	}
	return d, pages
}

// openDigest installs the pages of a volume's digest, and reports whether there were any.
func (l *Ledger) openDigest(volume event.Position, sizes map[string]int) bool {
	d, pages := l.files.readDigest(volume, sizes)
	var known event.Spans
	for _, s := range pages {
		l.put(s)
		for _, span := range s.known {
			known = known.Extend(span)
		}
	}
	l.known = l.known.Union(known)
	l.files.postings.add(volume, 0, d.Postings)
	l.enterStamps(&d.Stamps, volume.Term)
	l.fileStamps(&d.Stamps)
	for i, s := range pages {
		l.takeNotes(s, &d.Pages[i].Notes)
	}
	return len(pages) > 0
}
