package checkpoints

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

const (
	// The server looks this often for what has become safe, so that a phone that syncs gets a fresh checkpoint.
	lookEvery = time.Second
	// Once a phone has been given a checkpoint, it stands for this fraction of a sync period, or until a page ends.
	// So about that fraction of the phones can vouch for it.
	standsForPart = 10
	// A page whose held entries lie in more stretches than this is left out, or the text would have thousands of lines.
	mostStretches = 4
)

// ownCheckpoints is those that this run of the server has signed.
type ownCheckpoints struct {
	period   time.Duration
	terms    []event.Term // that it has signed in
	serial   uint32
	own      *checkpoint.Issue // the newest
	tally    directory.Tally   // of what that covers
	signedAt time.Duration
	lookedAt time.Duration
	given    bool // a phone has been sent the newest
	drafted  bool // a job is signing the next
}

func (s *ownCheckpoints) signedIn(term event.Term) bool { return slices.Contains(s.terms, term) }

// A Site is what a checkpoint is made from, beside the history. A term must be open, and
// nothing that is known to exist may be missing, unless it is written off.
type Site struct {
	Time     int64 // Unix seconds
	Unsafe   func(event.Spans) event.Spans
	Contacts func() checkpoint.Contacts // of the phones that this server has heard
}

// A Draft is a checkpoint that lacks its fingerprint and signature.
type Draft struct {
	checkpoint checkpoint.Checkpoint
	contacts   checkpoint.Contacts
	view       *ledger.View
	identity   trust.Server
	key        directory.Key
	tally      directory.Tally // the last
}

// A Signing is what comes of a draft. It is empty if the history could not be read.
type Signing struct {
	Issue *checkpoint.Issue
	tally directory.Tally
}

// Sign completes a draft, on any goroutine.
func (d *Draft) Sign() Signing {
	c := d.checkpoint
	fingerprint, err := d.view.FingerprintOf(c.Covers)
	if err != nil {
		return Signing{}
	}
	c.Fingerprint = fingerprint
	if d.view.HasOldPictures(c.Covers) {
		byDigest, err := d.view.FingerprintByDigest(c.Covers)
		if err != nil {
			return Signing{}
		}
		c.ByDigest = &byDigest
	}
	signer := directory.Signer{Term: c.Name.Term, Secret: d.identity.Secret, Key: &d.key, Remember: d.view.Remember}
	tally, err := d.tally.Next(c.Covers, signer, d.view)
	if err != nil {
		return Signing{}
	}
	return Signing{Issue: new(checkpoint.NewIssue(c, d.contacts, d.identity)), tally: tally}
}

// TimeToLook reports whether to call Due. It is cheap.
func (k *Keeper) TimeToLook(now time.Duration) bool {
	if k.drafted || now-k.lookedAt < min(lookEvery, k.period/standsForPart) {
		return false
	}
	k.lookedAt = now
	return true
}

// Due is the next checkpoint if it is time for one, or else nil. What its Sign returns must be given to Signed.
func (k *Keeper) Due(site Site, now time.Duration) *Draft {
	covers := k.safePrefixes(site)
	if k.own != nil && now-k.signedAt < k.period {
		last := k.own.Checkpoint.Covers
		stands := k.given && now-k.signedAt < k.period/standsForPart && !endsAPage(covers.Minus(last))
		if stands || slices.Equal(covers, last) {
			return nil
		}
	}
	draft := k.draft(site, covers)
	k.drafted = draft != nil
	return draft
}

// Now is a checkpoint of all that is safe, due or not. It is nil if none can be signed.
func (k *Keeper) Now(site Site) *Draft { return k.draft(site, k.safePrefixes(site)) }

func endsAPage(set event.Spans) bool {
	return slices.ContainsFunc(set, func(span event.Span) bool { return span.To >= span.Page().To })
}

// safePrefixes is the held entries of each term, as far as they have all been safe. What an earlier checkpoint
// covered stays covered when a phone is lost, since its copies are made again.
func (k *Keeper) safePrefixes(site Site) (prefixes event.Spans) {
	var held event.Spans
	for _, page := range k.history.Ledger.Known().Pages() {
		if stretches := k.history.Ledger.RecordedIn(page); len(stretches) <= mostStretches {
			for _, span := range stretches {
				held = held.Extend(span)
			}
		}
	}
	fresh := held.Minus(k.covered())
	if k.own != nil {
		fresh = fresh.Minus(k.own.Checkpoint.Covers)
	}
	var beyond event.Spans
	for _, span := range site.Unsafe(fresh) {
		beyond = beyond.Extend(event.Span{Term: span.Term, From: span.From, To: event.MaxSeq})
	}
	return held.Minus(beyond.Intersect(fresh))
}

func (k *Keeper) draft(site Site, covers event.Spans) *Draft {
	if len(covers) == 0 || !k.mayReplace() {
		return nil
	}
	if !k.signedIn(k.history.Term()) {
		k.terms = append(k.terms, k.history.Term())
	}
	k.serial++
	contacts := checkpoint.Contacts{}
	for _, e := range k.earlier {
		maps.Copy(contacts, e.contacts)
	}
	maps.Copy(contacts, site.Contacts())
	return &Draft{
		checkpoint: checkpoint.Checkpoint{
			Name: checkpoint.Name{Term: k.history.Term(), Serial: k.serial}, Time: labelTime(site.Time).Unix(),
			Covers: covers, Events: k.history.Ledger.EventsIn(covers),
		},
		contacts: contacts, view: k.history.Ledger.View(), identity: k.identity, key: k.key(), tally: k.tally,
	}
}

// mayReplace reports whether this key's earlier checkpoint has served its purpose.
func (k *Keeper) mayReplace() bool {
	e := k.ofKey(k.identity.Cert.Key)
	if e == nil {
		return true
	}
	verdict := k.verdictOn(e)
	return verdict == checkpoint.Matches && !e.provisional || verdict == checkpoint.Excepted
}

// Signed keeps what a draft's Sign returned.
func (k *Keeper) Signed(result Signing, now time.Duration) {
	issue := result.Issue
	k.drafted = false
	if issue == nil || !k.mayReplace() || k.own != nil && k.own.Checkpoint.Name.Compare(issue.Checkpoint.Name) > 0 {
		return
	}
	e := k.ofKey(k.identity.Cert.Key)
	if e != nil && e.verdict == checkpoint.Matches && len(e.Covers.Minus(issue.Checkpoint.Covers)) > 0 && k.lacks(e.Covers) == 0 {
		return // a fuller one came from a phone while this was being signed
	}
	if e != nil && e.verdict != checkpoint.Matches {
		k.past.keep(e)
	}
	k.own = issue
	k.tally = result.tally
	k.signedAt = now
	k.given = false
	k.store.Keep(*issue)
}

// Tally is the counts of all that the newest of this server's own checkpoints covers.
func (k *Keeper) Tally() directory.Tally { return k.tally }
