// Package checkpoints is a server's side of checkpoints. It decides when to sign one and what it covers, which of the
// phones' to fetch, and how the history stands against those that were signed before this server started.
//
// Its invariants:
//  1. A checkpoint covers only entries that are held here and have been safe, so a rebuild from the phones can match it.
//  2. Each earlier checkpoint crosses the air once. Phones name theirs in their reports, which is also how they vouch.
//  3. The newest earlier checkpoint of every key is checked, since two servers may have led two parts of the site.
//  4. A phone keeps one checkpoint for each key, so a new one replaces the evidence of an old one. None is signed or
//     given while an earlier one of this server's own key is still to be fetched, or is not borne out.
//  5. A checkpoint is signed together with the directory's counts of all that it covers, and a phone is sent those first.
//  6. Hashing is a job. Its result comes back through Checked or Signed.
//  7. How a rebuild came out is not changed by a restart, by this server's own checkpoints, or by a revocation.
//  8. The fingerprints that the directory lists can give only a provisional match. The decoded pages have the last word, and
//     nothing is signed on the strength of that list.
//
// # Limits
//
// These bound promises 4 and 9 in docs/internals/promises.md.
//
//   - A page is back once its seal checks. The checkpoint is first compared by the fingerprints that the signed directory lists
//     for old pages, which are decoded when they are read or the server is idle. It is compared again when the last is. Until
//     then `except` names that last check, an export waits for it, and the server signs no checkpoint unasked. So a thief who
//     has an unrevoked server's key, and has forged both a page and the directory, is found out only then. A page that no
//     directory lists, or only one of 0.8.0 or of a revoked server, is decoded before the site is `whole`.
//   - The list of what is lacking is exact up to the checkpoint, as far as phones had room for the counts. `uncounted` gives
//     the rest. Of an entry with no index only its entities are known, and a second stamp counts as one more.
//   - A checkpoint covers only what has been safe, so a site of under three phones has none. It does cover unsafe large bodies,
//     and pictures whose bodies are missing. None is signed during a rebuild or with gaps.
//   - A checkpoint that covers written-off or void entries cannot be checked, and is listed under `except`. The next leaves
//     them out, with any page that they break into over four stretches.
//   - Once the dead server is revoked, its replacement keeps the verdict and the list, marked `revoked` and `unproved`. They
//     clear no chart. A later server has the list, and is judged by that replacement's checkpoint.
//   - A stolen server can sign checkpoints until it is revoked, but cannot make a forgery fit an earlier one. An archive's
//     checker knows of no revocation.
package checkpoints

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

// A Keeper is the checkpoints of one run of a server.
type Keeper struct {
	identity trust.Server
	key      func() directory.Key // for the counts
	history  *history.History
	store    *checkpoint.Store

	earlier []*earlier // one for each key, the oldest first
	past    past
	offers
	ownCheckpoints
}

// earlier is a checkpoint that this run of the server did not sign.
type earlier struct {
	checkpoint.Checkpoint
	issue    checkpoint.Issue
	contacts checkpoint.Contacts
	verdict  checkpoint.Verdict // Matches or Differs, once it has been compared
	// provisional says that it matches by the fingerprints that the directory lists, and is to be compared again.
	provisional bool
	triedListed bool // it has been compared by those, whatever came of that
	checking    bool
	retryAt     time.Duration // set if the history could not be read for it

	uncompared history.Memo[checkpoint.Verdict] // how it stands until it has been
	lacking    history.Memo[lacking]
}

func newEarlier(issue checkpoint.Issue) *earlier {
	return &earlier{Checkpoint: issue.Checkpoint, issue: issue, contacts: issue.LastContacts()}
}

// Open reads the checkpoints in a server's store. A new one is due at least once in each sync period.
// Call Attach next.
func Open(st store.Store, identity trust.Server, key func() directory.Key, syncPeriod time.Duration) *Keeper {
	k := &Keeper{identity: identity, key: key, store: checkpoint.Open(st), past: openPast(st)}
	k.vouchers = map[checkpoint.Name][]event.PhoneID{}
	k.period = syncPeriod
	for _, issue := range k.store.Read(k.store.Names()) {
		k.inherit(issue)
	}
	return k
}

// Attach gives the keeper a history that has just been read afresh. It forgets every verdict and job.
func (k *Keeper) Attach(h *history.History) {
	k.history = h
	for _, e := range k.all() {
		*e = earlier{Checkpoint: e.Checkpoint, issue: e.issue, contacts: e.contacts}
	}
	k.DropRevoked()
	for _, e := range k.all() {
		h.ExtendOnWordOf(e.Name.Term, e.Covers)
	}
	k.offers = offers{vouchers: k.vouchers}
	k.drafted = false
	k.own = nil
}

// DropRevoked stops believing what revoked servers signed.
func (k *Keeper) DropRevoked() {
	for _, e := range k.earlier {
		if k.revoked(e) {
			k.past.keep(e)
		}
	}
	k.earlier = slices.DeleteFunc(k.earlier, k.revoked)
	k.store.DropRevoked(k.history.Roster)
	k.dropThiefs()
}

func (k *Keeper) revoked(e *earlier) bool { return k.history.Roster.ServerRevoked(e.Server.Key) }

func (k *Keeper) inherit(issue checkpoint.Issue) {
	c := issue.Checkpoint
	k.earlier = slices.DeleteFunc(k.earlier, func(e *earlier) bool { return e.Server.Key == c.Server.Key })
	k.earlier = append(k.earlier, newEarlier(issue))
	slices.SortFunc(k.earlier, func(a, b *earlier) int { return a.Name.Compare(b.Name) })
}

func (k *Keeper) ofKey(key trust.Key) *earlier {
	for _, e := range k.earlier {
		if e.Server.Key == key {
			return e
		}
	}
	return nil
}

// covered is the positions that the earlier checkpoints prove to exist.
func (k *Keeper) covered() (covered event.Spans) {
	for _, e := range k.earlier {
		covered = covered.Union(e.Covers)
	}
	return covered
}

// Newest is the newest checkpoint that the server has, its own or not.
func (k *Keeper) Newest() (checkpoint.Checkpoint, bool) { return k.store.Newest() }

// LastContact is when an earlier server last heard a line, and the pages that it held then, going by the newest
// checkpoint that says. Both are zero if none does.
func (k *Keeper) LastContact(line event.PhoneID) (time.Time, event.Spans) {
	if e := k.newestWith(line); e != nil {
		return labelTime(e.contacts[line].Time), e.contacts[line].Pages
	}
	return time.Time{}, nil
}

// SilentBetween is when an earlier server last heard a line, and when the newest checkpoint that says so was signed.
// Both are zero if none does.
func (k *Keeper) SilentBetween(line event.PhoneID) (heard, until time.Time) {
	if e := k.newestWith(line); e != nil {
		return labelTime(min(e.contacts[line].Time, e.Time)), labelTime(e.Time)
	}
	return time.Time{}, time.Time{}
}

// newestWith is the newest checkpoint that has a contact with a line, or nil.
func (k *Keeper) newestWith(line event.PhoneID) *earlier {
	for _, e := range slices.Backward(k.all()) {
		if _, heard := e.contacts[line]; heard {
			return e
		}
	}
	return nil
}

// labelTime keeps the time of a server with a wild clock within what RFC 3339 can say.
func labelTime(seconds int64) time.Time {
	const year10000 = 253402300800
	return time.Unix(min(max(seconds, 0), year10000-1), 0).UTC()
}
