package phone

import (
	"errors"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// ErrFormUnread is returned for a form that may be in what this boot had to start without.
var ErrFormUnread = errors.New("this form may be recorded already, in a part of the phone's disk that cannot be read, so it is not " +
	"recorded again; look at the chart, and send it as a new form only if it is not there")

const (
	marksPrefix = "pf"
	markLists   = 32
	markSize    = 3
	mostMarks   = 84 // in one list, which must fit in a vital value
)

// The first byte of a stored list.
const (
	marksUnknown = iota
	marksListed
)

type formMark [markSize]byte

// formMarks has a few bytes of the hash of each form that the phone remembers, in records that are Vital. A boot that
// cannot read everything then knows which forms it may be missing. A nil one marks nothing.
type formMarks struct {
	store store.Store
	lists [markLists]markList
}

type markList struct {
	marks   []formMark
	unknown bool // it may lack some that are out of sight
}

// markOf takes a form's key.
func markOf(key string) (list int, m formMark) {
	sum := event.Digest([]byte(key))
	return int(sum[0]) % markLists, formMark(sum[1:])
}

func marksKey(list int) string { return marksPrefix + string(rune(list)) }

// openMarks keeps the stored marks if some of the outbox is out of sight, and otherwise makes them afresh.
func openMarks(o *outbox) *formMarks {
	f := &formMarks{store: o.store}
	inSight := func(key string) {
		list, m := markOf(key)
		f.lists[list].marks = append(f.lists[list].marks, m)
	}
	for _, form := range o.forms {
		inSight(form.key)
	}
	for form := range o.byForm {
		inSight(formKey(form))
	}
	for i := range f.lists {
		stored, _ := o.store.Get(marksKey(i)) // an earlier release made none
		l := &f.lists[i]
		if len(o.unread) > 0 {
			l.recall(stored)
		}
		slices.SortFunc(l.marks, func(a, b formMark) int { return slices.Compare(a[:], b[:]) })
		if value := l.encode(); !slices.Equal(value, stored) {
			o.store.Put(marksKey(i), value)
		}
	}
	return f
}

func (l *markList) recall(stored []byte) {
	l.unknown = len(stored)%markSize != 1 || stored[0] != marksListed
	if l.unknown {
		return
	}
	for m := range slices.Chunk(stored[1:], markSize) {
		if !slices.Contains(l.marks, formMark(m)) {
			l.marks = append(l.marks, formMark(m))
		}
	}
}

func (l *markList) encode() []byte {
	if l.unknown || len(l.marks) > mostMarks {
		return []byte{marksUnknown}
	}
	value := []byte{marksListed}
	for _, m := range l.marks {
		value = append(value, m[:]...)
	}
	return value
}

// mayHave reports whether a form could be one that was marked.
func (f *formMarks) mayHave(key string) bool {
	if f == nil {
		return false
	}
	list, m := markOf(key)
	return f.lists[list].unknown || slices.Contains(f.lists[list].marks, m)
}

// add goes before the form's write is stored.
func (f *formMarks) add(key string) {
	if f == nil {
		return
	}
	list, m := markOf(key)
	f.lists[list].marks = append(f.lists[list].marks, m)
	f.store.Put(marksKey(list), f.lists[list].encode())
}

// remove leaves the stored list as it is, until that is next added to.
func (f *formMarks) remove(key string) {
	if f == nil {
		return
	}
	list, m := markOf(key)
	l := &f.lists[list]
	if i := slices.Index(l.marks, m); i >= 0 {
		l.marks = slices.Delete(l.marks, i, i+1)
	}
}
