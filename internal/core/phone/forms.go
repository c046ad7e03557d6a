package phone

import (
	"encoding/binary"
	"errors"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// A form is a token that a caller sends with a write. All writes with one token are one event, so the phone remembers
// each token that it has taken, for ever. The list is stored in small blocks, which are Vital: a file that cannot be
// read does not hide them.

// ErrFormUnread is returned for a form whose write may be in what this boot had to start without.
var ErrFormUnread = errors.New("this form may be recorded already, in a part of the phone's disk that cannot be read, so it is not " +
	"recorded again; look at the chart, and only if it is not there send it with no form id; to give up on that part and " +
	"have every form taken, stop the phone and move away the file that its log names")

const (
	formBlockPrefix = "pg"
	formCountKey    = "pn"
	// A block must fit in a vital value once it is encrypted, and a form takes up to 42.
	formsInBlock = 6
	// bytesInForm is about what a form takes on disk, in both copies together.
	bytesInForm = 48
)

// A formHash stands for a token. Among a million of them, two are equal about once in a million million times.
type formHash [10]byte

func hashOfForm(token string) formHash {
	sum := event.Digest([]byte("f" + token))
	return formHash(sum[:])
}

// A form is a token's hash, and the write that it became.
type form struct {
	hash   formHash
	id     event.ID
	safeAt event.Position // zero until the write is safe
}

// A formLog is every form that the phone has taken, the oldest first.
type formLog struct {
	store  store.Store // nil if the forms are kept only in memory
	forms  []form      // zero where one has been lost
	byHash map[formHash]int
	// complete is set if the disk is known to have no form that is not in this list.
	complete bool
	oldMarks oldMarks // only while it is not complete
}

func formBlockKey(block int) string {
	return string(binary.BigEndian.AppendUint32([]byte(formBlockPrefix), uint32(block)))
}

// loadForms reads the list from a store, or starts an empty one in memory if the store is nil.
func loadForms(st store.Store) *formLog {
	l := &formLog{store: st, byHash: map[formHash]int{}, complete: true}
	if st == nil {
		return l
	}
	count := 0
	l.complete = pack.Load(st, formCountKey, &count) == nil
	for block := 0; ; block++ {
		value, err := st.Get(formBlockKey(block))
		if errors.Is(err, store.ErrMissing) && block*formsInBlock >= count {
			break
		}
		l.forms = append(l.forms, make([]form, block*formsInBlock-len(l.forms))...)
		l.forms = append(l.forms, decodeForms(value)...)
	}
	for i, f := range l.forms {
		if f.id.Counter != 0 {
			l.byHash[f.hash] = i
		}
	}
	l.complete = l.complete && len(l.byHash) >= count
	return l
}

func (l *formLog) find(hash formHash) (_ form, found bool) {
	i, found := l.byHash[hash]
	if !found {
		return form{}, false
	}
	return l.forms[i], true
}

// mayLack reports whether a form that is not in the list could be somewhere else on the disk.
func (l *formLog) mayLack(token string) bool { return !l.complete && l.oldMarks.mayHave(token) }

// put adds a form, or replaces the one with its hash.
func (l *formLog) put(f form) {
	i, found := l.byHash[f.hash]
	if !found {
		i = len(l.forms)
		l.byHash[f.hash] = i
		l.forms = append(l.forms, f)
	}
	l.forms[i] = f
	if l.store == nil {
		return
	}
	first := i - i%formsInBlock
	l.store.Put(formBlockKey(i/formsInBlock), encodeForms(l.forms[first:min(first+formsInBlock, len(l.forms))]))
	if !found && l.complete {
		l.saveCount()
	}
}

// saveCount lets a later boot tell whether it has read the whole list.
func (l *formLog) saveCount() { l.store.Put(formCountKey, pack.Record(len(l.forms))) }

// bytes is about what the list takes on disk.
func (l *formLog) bytes() int64 {
	if l.store == nil {
		return 0
	}
	return int64(len(l.forms)) * bytesInForm
}

// encodeForms writes each form as its hash and five uvarints: its phone, boot, counter, term and sequence number, each XORed
// with that of the form before.
func encodeForms(forms []form) (block []byte) {
	var last form
	for _, f := range forms {
		block = event.AppendNumbers(append(block, f.hash[:]...),
			uint64(f.id.Phone^last.id.Phone), f.id.Boot^last.id.Boot, uint64(f.id.Counter^last.id.Counter),
			uint64(f.safeAt.Term^last.safeAt.Term), uint64(f.safeAt.Seq^last.safeAt.Seq))
		last = f
	}
	return block
}

func decodeForms(block []byte) (forms []form) {
	next := func() uint64 {
		n, size := binary.Uvarint(block)
		block = block[max(size, 0):]
		return n
	}
	var f form
	for len(block) > len(f.hash) {
		block = block[copy(f.hash[:], block):]
		f.id.Phone ^= event.PhoneID(next())
		f.id.Boot ^= next()
		f.id.Counter ^= uint32(next())
		f.safeAt.Term ^= event.Term(next())
		f.safeAt.Seq ^= uint32(next())
		forms = append(forms, f)
	}
	return forms
}

// recorded finds the write that a form has become. It finds none if the form is new. It returns ErrFormUnread if it cannot
// tell, and ErrFormDamaged if the write was lost before it was safe.
func (o *outbox) recorded(token string) (_ Notice, found bool, err error) {
	if token == "" {
		return Notice{}, false, nil
	}
	f, listed := o.forms.find(hashOfForm(token))
	switch {
	case o.byID[f.id] != nil:
		return o.byID[f.id].notice(), true, nil
	case f.safeAt.Seq != 0:
		return Notice{ID: f.id, State: event.Safe, Position: f.safeAt}, true, nil
	case o.unreadable() > 0 && (listed || o.forms.mayLack(token)):
		return Notice{}, false, ErrFormUnread
	case listed && o.keepsForms:
		return Notice{}, false, ErrFormDamaged
	}
	return Notice{}, false, nil
}
