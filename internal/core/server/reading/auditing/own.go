package auditing

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/access"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// This file keeps the server's own entries on its disk from the moment that they are made until they are in a segment.

const ownPrefix = "slog"

// An ownEntry has no number in a term yet.
type ownEntry struct {
	_      struct{} `cbor:",toarray"`
	Entry  access.Entry
	Serial uint64

	key     string
	started int64 // see Log.started; zero if its time was agreed, or it is from an earlier run
}

// started is when the server started, in Unix seconds by what it now takes for the site's time.
func (l *Log) started() int64 { return (l.clock.Site() - l.clock.Now.Mono.Milliseconds()) / 1000 }

// Note logs an access on the server itself.
func (l *Log) Note(e access.Entry) { l.keep(e.Bounded(), l.lastOwn+1) }

// NoteUnlessRepeat is Note for a reading that may be made over and over.
func (l *Log) NoteUnlessRepeat(e access.Entry) {
	if e = e.Bounded(); !l.repeats.IsRepeat(e) {
		l.keep(e, 1) // no other is like it, and equal serials take no room
	}
}

func (l *Log) keep(e access.Entry, serial uint64) {
	if len(l.keys) == 0 {
		return
	}
	l.lastOwn++
	own := ownEntry{Entry: e, Serial: serial, key: ownPrefix + strconv.FormatUint(l.lastOwn, 10)}
	if l.clock.Agreed() == 0 {
		own.started = l.started()
	}
	l.store.Put(own.key, pack.Record(own))
	l.own = append(l.own, own)
}

// loadOwn takes up what an earlier run left. A crash can bring back an entry that is already in a segment, and readers
// know it by its serial.
func (l *Log) loadOwn() {
	for key := range l.store.List() {
		l.loadUnsent(key)
		digits, isOwn := strings.CutPrefix(key, ownPrefix)
		if !isOwn {
			continue
		}
		number, _ := strconv.ParseUint(digits, 10, 64)
		l.lastOwn = max(l.lastOwn, number)
		own := ownEntry{key: key}
		if err := pack.Load(l.store, key, &own); errors.Is(err, store.ErrUnreadable) {
			continue // it stays for the next start
		} else if err != nil {
			own.Entry, own.Serial = access.Entry{Action: access.Damaged}, number
		}
		l.own = append(l.own, own)
	}
	slices.SortFunc(l.own, func(a, b ownEntry) int { return cmp.Compare(a.key, b.key) })
}

// loadUnsent takes up an entry that was made while this server was a mirror, and that no leader has made safe. It gets the
// serial that a leader would give it, so readers count it once.
func (l *Log) loadUnsent(key string) {
	number, isUnsent := access.UnsentNumber(key)
	if !isUnsent {
		return
	}
	own := ownEntry{key: key, Serial: number}
	if err := pack.Load(l.store, key, &own.Entry); errors.Is(err, store.ErrUnreadable) {
		return // it stays for the next start
	} else if err != nil {
		own.Entry = access.Entry{Action: access.Damaged}
	}
	l.own = append(l.own, own)
}

// StandDown is for a server that becomes a spare. It passes on the entries that are in no segment, and then a mark that
// its last term's log has ended, for its leader to be sent. It gives no mark while any entry stays behind.
func StandDown(st store.Store, pass func(access.Entry)) {
	whole := true
	for _, key := range slices.Sorted(maps.Keys(st.List())) {
		if !strings.HasPrefix(key, ownPrefix) {
			continue
		}
		var own ownEntry
		if err := pack.Load(st, key, &own); errors.Is(err, store.ErrUnreadable) {
			whole = false
			continue
		} else if err != nil {
			own.Entry = access.Entry{Action: access.Damaged}
		}
		pass(own.Entry)
		st.Delete(key)
	}
	if end := endOn(st); end != nil && whole {
		pass(access.Entry{Action: access.StoodDown, Detail: endMark(end.Term, end.Entries)})
	}
}

// ownEntries dates the entries anew if the phones have outvoted the server's clock since they were made.
func (l *Log) ownEntries() []access.Entry {
	entries := make([]access.Entry, len(l.own))
	for i, own := range l.own {
		entries[i] = own.Entry
		entries[i].Serial = own.Serial
		if moved := l.started() - own.started; own.started != 0 && (time.Duration(moved)*time.Second).Abs() > sitetime.ClocksAgree {
			entries[i].Time += moved
		}
	}
	return entries
}

func (l *Log) dropOwn() {
	for _, own := range l.own {
		l.store.Delete(own.key)
	}
	l.own = nil
}
