// Package rescue carries a site's records into a new site when its server and every copy of its kit are lost.
// No phone will hand anything to a server made without the kit, so the records are taken from the phones in hand.
package rescue

import (
	"fmt"
	"maps"
	"slices"

	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/export"
	"lifeboat/internal/service/rescue/bundle"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/memstore"
)

// A Pool gathers what some phones of one site hold. It is all in memory, so it leaves no records on a disk.
type Pool struct {
	// HolderKeys are tried on the runs that holders keep.
	HolderKeys []run.Key
	// DirectoryKeys open the phones' snapshots. Only the kit gives them.
	DirectoryKeys directory.Keys

	site        trust.Key
	roster      *roster.Roster
	runStore    *runstore.Store
	runs        map[runstore.Mark]run.Run // verified, and not yet in the run store
	shares      []owned
	excluded    []run.Run
	dockets     []run.Run
	unopened    event.Spans    // the positions of the runs that could not be decrypted, or read
	unread      stretch.Ranges // the writes that could not be read
	outboxes    [][]event.Event
	carried     []carried
	checkpoints []checkpoint.Issue
	sections    []directory.Part                // of snapshots
	read        map[event.PhoneID]trust.Lineage // by line: the kit in force on it
	report      Report
}

// A Report says what a rescue has, and what it lacks.
type Report struct {
	Events    int
	Unstamped int         // of those, how many no server is known to have stamped
	ForReview int         // besides those, how many are kept out of the history until an operator accepts them
	Missing   event.Spans // known to have been stamped, and on none of these phones
	// Locked names the writes of absent phones that these carry, and that could not be unlocked.
	Locked stretch.Ranges
	// Unreviewed names the writes that are listed for review or that a revoked server stamped, and that none of these phones has.
	Unreviewed stretch.Ranges
	// Unsent names the other writes that are known to have been made, by their phones' later writes or by records that name them.
	Unsent stretch.Ranges
	// Unreadable names those that a phone could not read from its disk, and that none of the others has.
	Unreadable stretch.Ranges
	// Unnamed lists the phones whose disks may have lost writes that nothing names.
	Unnamed []string
	// Encrypted counts the runs on holders' phones that could not be decrypted.
	Encrypted int
	// LockedSnapshot is set if something is missing or void, and a phone has a snapshot that was not opened.
	LockedSnapshot bool
	// Lagging names the phones that missed a change of kit. Their shares of its keys were left only if they had met this release.
	Lagging []string
	// MorePhones is about how many more phones it would take to decode the pages of which these have too few symbols.
	MorePhones int
	Unread     []string   // phones on the roster that were not given
	Empty      []string   // folders that were given, and have no phone in them
	Foreign    []string   // those in which a device that was given keeps other sites
	Aside      []event.ID // left out: refused by a server, or rejected by an operator
	Damage     []string
}

// HasGaps reports whether anything is known or feared to be missing.
func (r Report) HasGaps() bool {
	return len(r.Missing)+len(r.Locked)+len(r.Unreviewed)+len(r.Unsent)+len(r.Unreadable)+len(r.Unnamed) > 0
}

// Add takes in one phone, checking the roster's signatures and every seal.
func (p *Pool) Add(b bundle.Bundle) error {
	if p.roster == nil {
		p.site = b.Site
		p.roster = roster.Load(memstore.New(), b.Site)
		p.read = map[event.PhoneID]trust.Lineage{}
		p.runs = map[runstore.Mark]run.Run{}
	}
	if b.Site != p.site {
		return fmt.Errorf("it is a phone of the site %s, and those before it are of %s", kit.Code(b.Site), kit.Code(p.site))
	}
	if b.Kit.Extends(p.roster.Kit()) {
		p.roster.TrustKit(b.Kit)
	}
	if err := p.roster.Merge(b.Roster); err != nil {
		b.Damage = append(b.Damage, err.Error())
	}
	for _, r := range b.Runs {
		for _, key := range p.HolderKeys {
			r = key.Decrypt(r)
		}
		if r.Encrypted() {
			p.report.Encrypted++
			if !run.IsDocket(r.Seal.Span()) { // the roster names a docket's events
				p.unopened = p.unopened.Union(event.Spans{r.Seal.Span()})
			}
		} else if err := r.Verify(roster.EverSealed{Roster: p.roster}); err != nil {
			b.Damage = append(b.Damage, err.Error())
		} else {
			p.runs[runstore.MarkOf(r)] = r
		}
	}
	p.shares = append(p.shares, owned{by: b.Self, shares: b.Shares})
	for _, line := range b.Damage {
		p.report.Damage = append(p.report.Damage, b.Self.Name+": "+line)
	}
	p.noteUnread(b)
	p.outboxes = append(p.outboxes, b.Outbox)
	for _, s := range b.Carried {
		p.carried = append(p.carried, carried{Stretch: s, by: b.Self.Phone})
	}
	p.checkpoints = append(p.checkpoints, b.Checkpoints...)
	p.addSections(b.Directory)
	p.report.Aside = append(p.report.Aside, b.Aside...)
	p.read[b.Self.Line] = b.Kit
	return nil
}

// noteUnread takes a phone's word for what it could not read, as far as a file can name that.
func (p *Pool) noteUnread(b bundle.Bundle) {
	invalid := func(ids stretch.Range) bool { return !ids.Valid() }
	unnamed := slices.ContainsFunc(b.Unread.Writes, invalid) || b.Unread.Writes.Len() > export.MostNamedWrites
	if !unnamed {
		p.unread = p.unread.Union(stretch.RangesOf(b.Unread.Writes...))
	}
	if unnamed || b.Unread.Unnamed {
		p.report.Unnamed = append(p.report.Unnamed, b.Self.Name)
	}
	p.unopened = p.unopened.Union(event.SpansOf(slices.DeleteFunc(b.Unread.Positions, func(s event.Span) bool { return !s.Valid() })...))
}

// sortRuns acts afresh on the revocations, now that every phone has told of those it knows.
func (p *Pool) sortRuns() {
	p.runStore, p.excluded, p.dockets = runstore.Open(memstore.New()), nil, nil
	for _, mark := range slices.Sorted(maps.Keys(p.runs)) {
		r := p.runs[mark]
		if len(p.roster.Vouchings()) == 0 { // nothing can then prove a forgery, so its memory is not needed again
			delete(p.runs, mark)
		}
		if run.IsDocket(r.Seal.Span()) {
			p.dockets = append(p.dockets, r)
		} else if p.roster.Excludes(r.Seal.Signer(), r.Seal.Span(), r.Seal.ID()) {
			p.excluded = append(p.excluded, r)
		} else if _, _, err := p.runStore.Add(r); err != nil {
			p.report.Damage = append(p.report.Damage, runstore.Item{Span: r.Seal.Span()}.Fault(err))
		}
	}
}

// noteAbsent names the phones that were not given, and those that missed a change of kit.
func (p *Pool) noteAbsent() {
	for _, m := range p.roster.Members() {
		switch itsKit, read := p.read[m.Line]; {
		case !read && !m.Revoked && !m.WrittenOff:
			p.report.Unread = append(p.report.Unread, m.Name)
		case read && itsKit != p.roster.Kit():
			p.report.Lagging = append(p.report.Lagging, m.Name)
		}
	}
}
