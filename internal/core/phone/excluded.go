package phone

import (
	"errors"
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

const (
	// excludedBytes is where an answer of excluded runs ends, so that the phone's other uploads get their turn.
	excludedBytes = 512 << 10
	// maxMarks keeps a report within a message. The rest are listed as the first are released.
	maxMarks = 32768
)

func (p *Phone) mergeRoster(pieces []roster.Piece) error {
	before := p.roster.Vector()
	err := p.roster.Merge(pieces)
	if p.link != nil && p.roster.Torn() { // records that damage had stranded may count again, and the server may lack them
		p.link.fromPeers = p.link.fromPeers.Union(p.roster.Vector().Minus(before).Minus(roster.RecordsOf(pieces)))
	}
	p.followKit()
	p.withholdExcluded()
	return err
}

// withholdExcluded follows every change of the roster. A run that a revocation excludes cannot be served as history,
// so it must not count as a copy. It may be all that is left of safe writes, so it is kept until they are reviewed.
// The duty to keep it stays too, since another revocation of the same server may allow the run after all.
//
// A retiring phone does the same with runs that nobody can verify, because a term's opening is lost. No server takes
// those as history, so review is the only way to hand them over.
func (p *Phone) withholdExcluded() {
	retiring := p.self().Retiring
	if !p.roster.AnyServerRevoked() && !retiring {
		return
	}
	if p.checkpoints.DropRevoked(p.roster) {
		p.reportSoon()
	}
	if p.directory.DropRevoked(p.roster) {
		p.reportSoon()
	}
	excluded := func(it runstore.Item) bool {
		return p.roster.Excludes(it.Signer, it.Span, it.Seal) || retiring && !p.roster.CanVerify(it.Signer, it.Span)
	}
	if !p.runStore.Withhold(excluded) {
		return
	}
	p.reportSoon()
	p.schedule.after = 0 // for a good copy of whatever was valid in those runs
}

func (p *Phone) excluded() (x wire.Excluded) {
	var spans []event.Span
	for _, it := range p.runStore.Withheld() {
		if !run.IsDocket(it.Span) {
			spans = append(spans, it.Span)
		}
		if len(x.Marks) < maxMarks {
			x.Marks = append(x.Marks, it.Mark())
		}
	}
	x.Spans = event.SpansOf(spans...)
	return x
}

func (p *Phone) onAskExcluded(now clock.Now, m *wire.AskExcluded) {
	var answer wire.Runs
	size := 0
	for _, it := range p.runStore.Withheld() {
		if size >= excludedBytes || !slices.Contains(m.Marks, it.Mark()) {
			continue
		}
		r, err := p.runStore.Read(it)
		if err == nil && p.roster.CanVerify(it.Signer, it.Span) {
			err = r.Checkable().Verify(roster.EverSealed{Roster: p.roster})
		}
		if err == nil {
			answer.Runs = append(answer.Runs, r)
			size += it.Size
		} else if !errors.Is(err, store.ErrUnreadable) { // no server would ever release it
			p.runStore.DeleteWithheld([]runstore.Mark{it.Mark()})
			p.noteDamage(it.Fault(err))
			p.reportSoon()
		}
	}
	p.answer(now, m.Read, &answer)
}

// onDropExcluded heeds only the server of the highest term, unless the phone is revoked, and so in no term.
func (p *Phone) onDropExcluded(m *wire.DropExcluded) {
	if p.link.revoked {
		p.purging.purgedAt = 0
	} else if p.link.outranked(p.link.term) || p.link.term != p.roster.Highest() {
		return
	}
	p.runStore.DeleteWithheld(m.Marks)
	p.reportSoon()
}
