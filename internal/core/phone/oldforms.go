package phone

import (
	"encoding/hex"
	"slices"
	"strings"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// Releases up to 0.6.0 stored a record for each of the last 512 safe forms. 0.6.0 also kept vital lists with a mark of
// four bytes for each form that it remembered. This file moves all that into the formLog.
const (
	oldFormPrefix = "f"
	// oldMarksPrefix, with a number, is the key of a list. Alone, it says that no form lacks a mark.
	oldMarksPrefix = "pf"
	oldMarkSize    = 4
)

// oldMarks is the marks of all the forms that an earlier release remembered, or nil if they are not known.
type oldMarks map[[oldMarkSize]byte]bool

// mayHave reports whether an earlier release may have taken a form.
func (m oldMarks) mayHave(token string) bool {
	key := oldFormPrefix + event.Digest([]byte(oldFormPrefix + token)).String()[:32]
	sum := event.Digest([]byte(key))
	return m == nil || m[[oldMarkSize]byte(sum[:])]
}

// adoptOldForms lists the safe forms of an earlier release, among a store's keys. Once a boot has read the whole disk,
// no more can turn up.
func (o *outbox) adoptOldForms(keys []string) {
	for _, key := range keys {
		var t trace
		if name, ok := strings.CutPrefix(key, oldFormPrefix); ok && pack.Load(o.store, key, &t) == nil {
			sum, _ := hex.DecodeString(name) // it is 16 bytes of the same hash
			o.forms.put(form{hash: formHash(sum), id: t.ID, safeAt: t.Position})
			o.store.Delete(key)
		}
	}
	if o.forms.complete {
		return
	}
	markKeys := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !strings.HasPrefix(key, oldMarksPrefix) })
	if len(o.unread) > 0 {
		o.forms.oldMarks = o.loadOldMarks(markKeys)
		return
	}
	o.forms.complete = true
	o.forms.saveCount()
	for _, key := range markKeys {
		o.store.Delete(key)
	}
}

func (o *outbox) loadOldMarks(keys []string) oldMarks {
	if !slices.Contains(keys, oldMarksPrefix) {
		return nil
	}
	marks := oldMarks{}
	for _, key := range keys {
		list, _ := o.store.Get(key) // the store reports one that is damaged
		for ; len(list) >= oldMarkSize; list = list[oldMarkSize:] {
			marks[[oldMarkSize]byte(list)] = true
		}
	}
	return marks
}
