package heard

import (
	"maps"
	"slices"
	"strconv"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const (
	watchKey = "pheard"
	// A relay stores the time this often, so that it can tell after a restart how long it was gone.
	noteWatchEvery = LongestGap / 3
)

// stored is what the disk has of a table.
type stored struct {
	entries map[event.PhoneID]entry
	at      moment // when the watch was last stored
	version int
	loaded  bool
	lapses  int
}

// Times on the disk are ages at a reading of the device's own calendar, in Unix milliseconds.
type (
	storedWatch struct {
		_        struct{} `cbor:",toarray"`
		Wall     int64
		Progress wire.Progress
	}
	storedEntry struct {
		_            struct{} `cbor:",toarray"`
		Wall         int64
		Row          post.Row
		Heard, Lapse uint32 // a Heard of zero says that the phone was in touch
	}
)

func entryKey(phone event.PhoneID) string { return watchKey + strconv.FormatUint(uint64(phone), 36) }

// Save stores what has changed. While nobody is put away the table excuses nobody, so nothing is stored.
func (t *Table) Save(st store.Store) {
	s := &t.stored
	if t.broken || s.version == t.version && t.now-s.at < noteWatchEvery {
		return
	}
	due := t.now-s.at >= noteWatchEvery || s.lapses != t.lapses
	s.version = t.version
	excuses := false
	for _, e := range t.entries {
		excuses = excuses || e.row.PutAway
	}
	if !excuses && s.entries == nil {
		s.at = t.now
		return
	}
	if s.entries == nil {
		s.entries, due = map[event.PhoneID]entry{}, true
	}
	for _, phone := range slices.Sorted(maps.Keys(t.entries)) {
		e := *t.entries[phone]
		if !e.row.PutAway && t.now-e.heard <= heardWithin {
			e.heard = 0
		}
		if old := s.entries[phone]; e.row.Number != 0 && (e.row.Compare(old.row) != 0 || e.heard != old.heard || e.lapse != old.lapse) {
			s.entries[phone] = e
			st.Put(entryKey(phone), pack.Record(storedEntry{Wall: t.last.Wall, Row: e.row, Heard: t.age(e.heard), Lapse: t.age(e.lapse)}))
		}
	}
	// The watch goes last: a power cut keeps puts in order, so it never vouches for entries that are older than itself.
	if due {
		s.at, s.lapses = t.now, t.lapses
	}
	if due && excuses {
		st.Put(watchKey, pack.Record(storedWatch{Wall: t.last.Wall, Progress: t.progress}))
	}
}

// Load takes what an earlier run stored. It follows the first Advance, and later calls do nothing. What cannot be read leaves its phones in doubt.
func (t *Table) Load(st store.Store) {
	if t.stored.loaded {
		return
	}
	t.stored.loaded = true
	var watch storedWatch
	watched := pack.Load(st, watchKey, &watch) == nil
	t.progress = watch.Progress
	gone := milliseconds(t.last.Wall - watch.Wall)
	for _, m := range t.roster.Members() {
		var in storedEntry
		if pack.Load(st, entryKey(m.Phone), &in) != nil {
			continue
		}
		earlier := func(age uint32) moment {
			if age == 0 {
				return 0
			}
			return max(t.momentOf(age)-max(milliseconds(t.last.Wall-in.Wall), 0), t.now-oldest)
		}
		e := entry{row: in.Row, heard: earlier(in.Heard), lapse: earlier(in.Lapse)}
		if t.stored.entries == nil {
			t.stored.entries = map[event.PhoneID]entry{}
		}
		if t.stored.entries[m.Phone] = e; e.heard == 0 {
			e.heard = t.now // the watch is not always stored, so it may have been in touch until the end
		}
		t.entries[m.Phone] = &e
	}
	if watched && gone >= 0 && gone <= LongestGap { // a calendar that has gone back says nothing of how long the relay was gone
		t.broken, t.watchedAt = false, t.now-gone
	}
}

// Erase deletes what has been stored.
func (t *Table) Erase(st store.Store) {
	if t.stored.entries != nil {
		st.Delete(watchKey)
	}
	for _, phone := range slices.Sorted(maps.Keys(t.stored.entries)) {
		st.Delete(entryKey(phone))
	}
	t.stored.entries = nil
}
