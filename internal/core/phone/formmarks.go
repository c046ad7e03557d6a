package phone

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// ErrFormUnread is returned for a form that may be in what this boot had to start without.
var ErrFormUnread = errors.New("this form may be recorded already, in a part of the phone's disk that cannot be read, so it is not " +
	"recorded again; look at the chart, and only if it is not there send it with no form id; to give up on that part and " +
	"have every form taken, stop the phone and move away the file that its log names")

const (
	// marksPrefix, with a number, is the key of a list. Alone, it says that no form lacks a mark.
	marksPrefix = "pf"
	markSize    = 4
	listedMarks = 32 // a list must fit in a vital value, and is stored again at each change
)

type formMark [markSize]byte

// markOf takes a form's key.
func markOf(key string) formMark {
	sum := event.Digest([]byte(key))
	return formMark(sum[:])
}

// formMarks has a few bytes of the hash of each form that the phone remembers, in records that are Vital. A boot that
// cannot read everything then knows which forms it may be missing. A nil one marks nothing.
type formMarks struct {
	store    store.Store
	lists    map[uint32][]formMark
	listsOf  map[formMark][]uint32 // one for each form that has the mark
	filling  uint32                // the highest list
	complete bool                  // the forms that are out of sight all have marks
}

func marksKey(list uint32) string {
	return string(binary.BigEndian.AppendUint32([]byte(marksPrefix), list))
}

// openMarks marks each form that is in sight. It keeps other marks only if some of the outbox is out of sight.
func openMarks(o *outbox) *formMarks {
	f := loadMarks(o.store)
	inSight := map[formMark]int{}
	for _, form := range o.forms {
		inSight[markOf(form.key)]++
	}
	for form := range o.byForm {
		inSight[markOf(formKey(form))]++
	}
	sound := len(o.unread) == 0
	changed := map[uint32]bool{}
	for m := range f.listsOf {
		for sound && len(f.listsOf[m]) > inSight[m] {
			changed[f.drop(m)] = true
		}
	}
	for _, m := range slices.SortedFunc(maps.Keys(inSight), func(a, b formMark) int { return slices.Compare(a[:], b[:]) }) {
		for len(f.listsOf[m]) < inSight[m] {
			changed[f.place(m)] = true
		}
	}
	for _, list := range slices.Sorted(maps.Keys(changed)) {
		f.save(list)
	}
	if sound && !f.complete {
		f.complete = true
		f.store.Put(marksPrefix, []byte{1})
	}
	return f
}

func loadMarks(st store.Store) *formMarks {
	f := &formMarks{store: st, lists: map[uint32][]formMark{}, listsOf: map[formMark][]uint32{}}
	for _, key := range slices.Sorted(maps.Keys(st.List())) {
		f.complete = f.complete || key == marksPrefix
		number, ok := strings.CutPrefix(key, marksPrefix)
		if !ok || len(number) != 4 {
			continue
		}
		f.filling = binary.BigEndian.Uint32([]byte(number))
		value, _ := st.Get(key) // the store reports one that is damaged
		for ; len(value) >= markSize; value = value[markSize:] {
			f.place(formMark(value))
		}
	}
	return f
}

// place and drop give the list that must be saved.
func (f *formMarks) place(m formMark) (list uint32) {
	if len(f.lists[f.filling]) >= listedMarks {
		f.filling++
	}
	f.lists[f.filling] = append(f.lists[f.filling], m)
	f.listsOf[m] = append(f.listsOf[m], f.filling)
	return f.filling
}

func (f *formMarks) drop(m formMark) (list uint32) {
	list, f.listsOf[m] = f.listsOf[m][0], f.listsOf[m][1:]
	if len(f.listsOf[m]) == 0 {
		delete(f.listsOf, m)
	}
	i := slices.Index(f.lists[list], m)
	f.lists[list] = slices.Delete(f.lists[list], i, i+1)
	return list
}

func (f *formMarks) save(list uint32) {
	var value []byte
	for _, m := range f.lists[list] {
		value = append(value, m[:]...)
	}
	if len(value) > 0 {
		f.store.Put(marksKey(list), value)
		return
	}
	delete(f.lists, list)
	f.store.Delete(marksKey(list))
}

// mayHave reports whether a form could be one that the phone remembers. Any could, while an earlier release's lack marks.
func (f *formMarks) mayHave(key string) bool { return f != nil && (!f.complete || f.has(key)) }

func (f *formMarks) has(key string) bool { return len(f.listsOf[markOf(key)]) > 0 }

// add goes before the form's write is stored.
func (f *formMarks) add(key string) {
	if f != nil {
		f.save(f.place(markOf(key)))
	}
}

// remove is for a form that the phone no longer remembers.
func (f *formMarks) remove(key string) {
	if f != nil && f.has(key) {
		f.save(f.drop(markOf(key)))
	}
}
