package server

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"

	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// What a phone sends in a file goes the same ways as what it sends over a link. But the file is no report: the phone
// may have written since, and has not been fenced. So it is not heard, and nothing that it holds counts as a copy.

// ErrNotSealed is returned for a run or a share that no server of the site vouches for.
var ErrNotSealed = errors.New("it is not under a valid seal")

// ErrUnproved is ErrNotSealed for a share that is kept all the same, since what it decodes to may have a valid seal.
var ErrUnproved = fmt.Errorf("%w, unless decoding shows otherwise", ErrNotSealed)

// ErrExcluded is returned for one that a server's revocation excludes. Its events go to review.
var ErrExcluded = errors.New("a server's revocation excludes it")

// publishHandoverKey is for the start of a term, so that the key reaches phones with their welcome.
func (s *Server) publishHandoverKey() {
	if keys := s.cfg.HandoverKeys; len(keys) > 0 && s.roster.Setting(roster.SettingHandoverKey) == "" {
		key := roster.Setting{Name: roster.SettingHandoverKey, Value: hex.EncodeToString(keys[len(keys)-1].PublicKey().Bytes()), Default: true}
		_ = s.record(roster.Change{Set: &key}) // the term is open, so it cannot fail
	}
}

// ReceiveRoster merges the roster of the phone with a key, and then finds that phone on it.
func (s *Server) ReceiveRoster(key trust.Key, pieces []roster.Piece) (roster.Member, error) {
	if err := s.mergeRoster(pieces); err != nil {
		return roster.Member{}, err
	}
	return s.sender(key)
}

func (s *Server) sender(key trust.Key) (roster.Member, error) {
	member, ok := s.roster.EverEnrolled(roster.IDOf(key))
	if !ok || member.Key != key {
		return member, errors.New("the phone that saved that file is not enrolled at this site")
	}
	return member, nil
}

// ReceiveCheckpoints takes those of a phone that is not revoked, which then vouches for them.
func (s *Server) ReceiveCheckpoints(sender roster.Member, issues []checkpoint.Issue) {
	if sender.Revoked {
		return
	}
	from := &client{Member: sender} // a stand-in, since the phone itself has not been heard
	defer s.checkpoints.Forget(from)
	var names []checkpoint.Name
	for _, issue := range issues {
		names = append(names, issue.Checkpoint.Name)
	}
	s.checkpoints.Heard(from, names)
	s.takeCheckpoints(from, issues)
}

// ReceivePart takes a part of the directory from a phone that is not revoked, if anything is missing. Counts say whose the
// missing entries are, and a snapshot has some of them. One that reaches void positions is taken in any case.
func (s *Server) ReceivePart(key trust.Key, part directory.Part) error {
	sender, err := s.sender(key)
	reachesVoid := part.Name.Kind.IsSection() && s.history.MayHaveVoid(part.Name.Span, part.Name.Signer)
	if missing, _ := s.history.Missing(); err != nil || sender.Revoked || missing == 0 && !reachesVoid {
		return err
	}
	from := &client{Member: sender}
	defer s.directory.offers.Forget(from)
	s.directory.counter.Take(from, []directory.Part{part})
	s.onSnapshotCollected(s.directory.gleaner.Take(from, []directory.Part{part})())
	return nil
}

// lacked is those of a span's positions whose bodies are not here.
func (s *Server) lacked(span event.Span) event.Spans {
	set := event.Spans{span}
	return set.Minus(s.ledger.Held(set))
}

// ReceiveRun keeps a run under its seal, and returns the positions that it may fill.
func (s *Server) ReceiveRun(r run.Run) (event.Spans, error) {
	r = s.decrypted(r)
	if s.rebuild.salvager.ReceiveRun(r) {
		return nil, ErrExcluded
	}
	if !s.history.Genuine(r) {
		return nil, ErrNotSealed
	}
	lacked := s.lacked(r.Seal.Span())
	if len(lacked) == 0 {
		return nil, nil
	}
	if _, err := s.keep(r); err != nil {
		return nil, err
	}
	s.rebuild.fetcher.Resurvey()
	return lacked, nil
}

// ReceiveShare piles up a phone's share with any others of its block, and returns the positions that it may fill.
// It returns none if the share is of no use, or is on the pile already.
func (s *Server) ReceiveShare(phone event.PhoneID, sh share.Share) (event.Spans, error) {
	if !sh.Valid() {
		return nil, ErrNotSealed
	}
	lacked := s.lacked(sh.Block.Span)
	if len(lacked) == 0 || sh.Block.Layer == share.Essentials && s.rebuild.fetcher.HasEssentialsOf(sh.Block) {
		return nil, nil
	}
	if s.history.Void.Overlaps(sh.Block.Span) || !sh.Proved(phone, s.roster) {
		// A revoked server may have made the share of a run that is validly sealed. Only decoding can tell.
		outcome := ErrNotSealed
		if !s.history.Void.Overlaps(sh.Block.Span) {
			s.rebuild.fetcher.Pile.DoubtFromFile(phone, sh)
			outcome = ErrUnproved
		}
		if s.rebuild.salvager.ReceiveShare(phone, sh) {
			return nil, ErrExcluded
		}
		return nil, outcome
	}
	s.history.Extend(event.Spans{sh.Block.Span})
	s.rebuild.fetcher.NoteShares(share.Sum([]share.Item{{Block: sh.Block, Count: sh.Count()}}))
	s.rebuild.fetcher.Resurvey()
	if !s.rebuild.fetcher.Pile.AddFromFile(s.now.Mono, phone, sh, s.roster) {
		return nil, nil
	}
	return lacked, nil
}

// ParkSymbols writes out all the symbols that wait for more phones, since a file cannot be asked for them again.
func (s *Server) ParkSymbols() {
	s.rebuild.fetcher.Pile.Park(math.MaxInt64)
	s.writes.replicator.MirrorsLackSome()
}

// Fetching reports whether history is on its way in. A write that is stamped meanwhile may get a second stamp.
func (s *Server) Fetching() bool {
	s.survey()
	return s.terms.Open() == 0 || s.rebuild.fetcher.Busy() || s.stillFilling()
}

// CountHeld is how many of some positions the server holds whole.
func (s *Server) CountHeld(set event.Spans) int { return s.ledger.CountHeld(set) }
