package phone

import (
	"errors"
	"strings"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// If the disk damages a form's write, its caller may send the form again. Other devices may have the first write, so a new
// one would count twice. Each such write therefore has a second small record, with which the form makes the very same event.

// ErrFormDamaged is returned for a form whose write is lost, and cannot be made again.
var ErrFormDamaged = errors.New("this form was recorded, but the phone's disk has damaged its write; another device may have that, " +
	"so it is not recorded again; look at the chart, and only if it is not there send it with a new form id")

const headerPrefix = outboxPrefix + "h"

// A header is the parts of an event that the phone added to its form.
type header struct {
	_      struct{} `cbor:",toarray"`
	Event  []byte   // with no kind, entities or body
	Digest [8]byte  // the start of the whole event's
}

func (h formHash) headerKey() string { return headerPrefix + string(h[:]) }

func headerOf(e event.Event) header {
	digest := stretch.Digest(&e)
	e.Kind, e.Entities, e.Body = "", nil, nil
	return header{Event: e.Append(nil), Digest: [8]byte(digest[:])}
}

func (o *outbox) hasHeader(w *pending) bool { return w.form != (formHash{}) && o.keepsForms }

// putHeader stores a write's header, if it should have one, and returns its size.
func (o *outbox) putHeader(w *pending, e *event.Event) int32 {
	if o.hasHeader(w) {
		o.store.Put(w.form.headerKey(), pack.Record(headerOf(*e)))
	}
	return o.headerSize(w)
}

// headerSize is about what that takes on disk, which is as much as the write's own record without the body.
func (o *outbox) headerSize(w *pending) int32 {
	if !o.hasHeader(w) {
		return 0
	}
	return w.size - w.bodySize
}

// dropSpentHeaders deletes those that a power cut has brought back.
func (o *outbox) dropSpentHeaders(keys []string) {
	for _, key := range keys {
		if hash, ok := strings.CutPrefix(key, headerPrefix); ok && len(hash) == len(formHash{}) {
			if f, _ := o.forms.find(formHash([]byte(hash))); f.safeAt.Seq != 0 {
				o.store.Delete(key)
			}
		}
	}
}

// recorded is outbox.recorded, but it puts back a damaged write if it can.
func (p *Phone) recorded(w event.Write) (_ Notice, found bool, err error) {
	notice, found, err := p.outbox.recorded(w.Form)
	if !errors.Is(err, ErrFormDamaged) {
		return notice, found, err
	}
	var h header
	if pack.Load(p.store, hashOfForm(w.Form).headerKey(), &h) != nil {
		return Notice{}, false, ErrFormDamaged
	}
	e := event.NewReader(h.Event).Event()
	if w, err = p.asAuthored(w, e.ID); err != nil {
		return Notice{}, false, err
	}
	e.Kind, e.Entities, e.Body = w.Kind, w.Entities, w.Body
	if headerOf(e).Digest != h.Digest {
		return Notice{}, false, ErrFormDamaged
	}
	p.restore(e, w.Form)
	return p.outbox.recorded(w.Form)
}
