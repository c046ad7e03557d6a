package review

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"lifeboat/internal/core/history"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const (
	writerPrefix = "st"
	// One record has a token's writes among so many positions, and is stored again at each.
	writerBlock = 256
)

// Writers is which token made each of the outside writes that this server has stamped. A server takes writes before it can
// know whether another has revoked their token, and flags them once it does.
type Writers struct {
	history *history.History
	store   store.Store

	keys   map[event.Hash][]string    // of each token's records
	latest map[event.Hash]event.Spans // what the last of them has, if this run stored it
	judged int                        // how many acts the roster had at the last look
	// weighed has, for each token, the revocations that all its writes have been held to in this run.
	weighed map[event.Hash][]event.Position
}

// OpenWriters lists the records of a store. It reads none of them.
func OpenWriters(h *history.History, st store.Store) *Writers {
	w := &Writers{
		history: h, store: st, keys: map[event.Hash][]string{}, latest: map[event.Hash]event.Spans{}, weighed: map[event.Hash][]event.Position{},
	}
	for key := range st.List() {
		if rest, ours := strings.CutPrefix(key, writerPrefix); ours && len(rest) > len(event.Hash{}) {
			token := event.Hash([]byte(rest))
			w.keys[token] = append(w.keys[token], key)
		}
	}
	return w
}

func writerKey(token event.Hash, at event.Position) string {
	key := binary.BigEndian.AppendUint64(append([]byte(writerPrefix), token[:]...), uint64(at.Term))
	return string(binary.BigEndian.AppendUint32(key, at.Seq/writerBlock))
}

// Note stores that a token's write has just been stamped.
func (w *Writers) Note(token event.Hash, at event.Position) {
	key := writerKey(token, at)
	if latest := w.latest[token]; len(latest) == 0 || writerKey(token, latest[0].First()) != key {
		w.keys[token] = append(w.keys[token], key)
		delete(w.latest, token)
	}
	w.latest[token] = w.latest[token].Extend(at.Span())
	w.store.Put(key, pack.Record(w.latest[token]))
	if known, _ := w.history.Roster.Token(token); known.Revoked {
		w.judged = 0
		delete(w.weighed, token)
	}
}

// Judge hands flag the writes that a token's revocation did not know of. A token's records stay, since an earlier
// revocation of it may yet come from another server.
func (w *Writers) Judge(flag func(event.Spans)) {
	r := w.history.Roster
	if w.judged == r.CountActs() {
		return
	}
	w.judged = r.CountActs()
	for _, act := range r.Acts() {
		token := act.Change.Token
		if token == nil || !token.Revoked || len(w.keys[token.Hash]) == 0 || slices.Contains(w.weighed[token.Hash], act.Record) {
			continue
		}
		wrote, whole := w.read(token.Hash)
		if doubted := act.Untrusted(wrote).Minus(r.Doubted()); len(doubted) > 0 {
			flag(doubted)
		}
		if whole { // or it is looked at again, after the next act or start
			w.weighed[token.Hash] = append(w.weighed[token.Hash], act.Record)
		}
	}
}

func (w *Writers) read(token event.Hash) (wrote event.Spans, whole bool) {
	var all []event.Span
	whole = true
	for _, key := range w.keys[token] {
		var some event.Spans
		err := pack.Load(w.store, key, &some)
		whole = whole && !errors.Is(err, store.ErrUnreadable)
		all = append(all, some...)
	}
	return event.SpansOf(all...), whole
}
