package checkpoint

import (
	"maps"
	"slices"

	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

// MostKeys bounds a phone's report. The checkpoint of a server that has been replaced so often is covered by later ones.
const MostKeys = 4

const keyPrefix = "k"

func keyOf(server trust.Key) string { return keyPrefix + string(server[:]) }

// IsKey reports whether a store's key is that of a checkpoint.
func IsKey(key string) bool { return len(key) == len(keyOf(trust.Key{})) && key[:1] == keyPrefix }

// A Store is the newest checkpoint of each signing key, on a phone or a server. An older key's is kept because the
// newer key may yet be revoked, or may have led another part of the site.
type Store struct {
	store  store.Store
	issues []Issue // the oldest first
}

// Open reads a store's checkpoints. One that cannot be read is left out, and a server sends another.
func Open(st store.Store) *Store {
	s := &Store{store: st}
	keys := st.List()
	maps.DeleteFunc(keys, func(key string, _ int) bool { return !IsKey(key) })
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		var issue Issue
		if pack.Load(st, key, &issue) == nil {
			s.issues = append(s.issues, issue)
		}
	}
	slices.SortFunc(s.issues, compareIssues)
	return s
}

func compareIssues(a, b Issue) int { return a.Checkpoint.Name.Compare(b.Checkpoint.Name) }

// Keep stores a genuine issue, unless its key has a newer one here.
func (s *Store) Keep(issue Issue) {
	key := issue.Checkpoint.Server.Key
	held := slices.IndexFunc(s.issues, func(other Issue) bool { return other.Checkpoint.Server.Key == key })
	switch {
	case held < 0:
		s.issues = append(s.issues, issue)
	case compareIssues(s.issues[held], issue) < 0:
		s.issues[held] = issue
	default:
		return
	}
	s.store.Put(keyOf(key), pack.Record(issue))
	slices.SortFunc(s.issues, compareIssues)
	if len(s.issues) > MostKeys {
		oldest := s.issues[0].Checkpoint.Name
		s.remove(func(c Checkpoint) bool { return c.Name == oldest })
	}
}

// DropRevoked drops what revoked servers signed, and reports whether there was any.
func (s *Store) DropRevoked(signers Signers) bool {
	return s.remove(func(c Checkpoint) bool { return signers.ServerRevoked(c.Server.Key) })
}

// Clear drops them all.
func (s *Store) Clear() { s.remove(func(Checkpoint) bool { return true }) }

func (s *Store) remove(test func(Checkpoint) bool) bool {
	before := len(s.issues)
	s.issues = slices.DeleteFunc(s.issues, func(issue Issue) bool {
		if !test(issue.Checkpoint) {
			return false
		}
		s.store.Delete(keyOf(issue.Checkpoint.Server.Key))
		return true
	})
	return len(s.issues) < before
}

// Names is what the store holds, the oldest first.
func (s *Store) Names() (names []Name) {
	for _, issue := range s.issues {
		names = append(names, issue.Checkpoint.Name)
	}
	return names
}

// Read gives those of some checkpoints that the store holds.
func (s *Store) Read(names []Name) []Issue {
	return slices.DeleteFunc(slices.Clone(s.issues), func(issue Issue) bool { return !slices.Contains(names, issue.Checkpoint.Name) })
}

// Newest is the checkpoint with the highest name, if there is any.
func (s *Store) Newest() (Checkpoint, bool) {
	if len(s.issues) == 0 {
		return Checkpoint{}, false
	}
	return s.issues[len(s.issues)-1].Checkpoint, true
}

// Bytes is about what the checkpoints take on disk.
func (s *Store) Bytes() (bytes int64) {
	const fixed, perSpan = 400, 14
	for _, issue := range s.issues {
		bytes += int64(fixed + len(issue.Contacts) + perSpan*len(issue.Checkpoint.Covers))
	}
	return bytes
}
