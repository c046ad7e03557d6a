package check

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"time"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// This file judges the promise that pictures cost records nothing.

// PictureKind is the kind of a simulated picture.
const PictureKind = "picture"

// leastPicture is the size from which a body of that kind is a picture. A smaller one is a record like any other.
const leastPicture = 8 << 10

func (w *write) isPicture() bool { return w.Kind == PictureKind && len(w.Body) >= leastPicture }

// PicturesOutliveRaid checks that any fifth of some phones, rounded up and at least two, return every safe picture.
func (r *Record) PicturesOutliveRaid(phones []*Disk) error {
	left := max(2, (len(phones)+4)/5)
	for _, w := range r.order {
		if !w.isPicture() || w.state != event.Safe || len(plainHolders(w, phones)) > len(phones)-left {
			continue
		}
		// The worst fifth has no plain copy, and the shortest shares.
		survivors := slices.DeleteFunc(slices.Clone(phones), func(d *Disk) bool { return d.copies[w] != nil })
		if !r.decodes(w, trial{disks: survivors, before: forever, largest: len(survivors) - left, symbols: share.Enough}) {
			return finding(ErrLost, "the picture %s would not outlive %d phones of %d", w, len(phones)-left, len(phones))
		}
	}
	return nil
}

// KeptElsewhere notes a server's word on which of the phone's pictures a spare or a mirror keeps in the phones' place.
func (d *Disk) KeptElsewhere(positions event.Spans) { d.elsewhere = positions }

// MayRetire notes that a server has let the phone go, and so its copies of those pictures.
func (d *Disk) MayRetire() {
	for w := range d.copies {
		if w.isPicture() && w.ID.Phone == d.Enrolment && slices.ContainsFunc(w.stamps, d.elsewhere.Has) {
			w.leftToServers = true
		}
	}
}

// checkOnTwoServers demands such a picture of the server and of that copy, less as many as faults have taken it from.
func (r *Record) checkOnTwoServers(w *write) {
	var servers []string
	for _, d := range r.disks {
		if d.Enrolment == 0 && (d.copies[w] != nil || d.destroyed[w]) {
			servers = append(servers, d.Name)
		}
	}
	if len(servers) < 2 {
		r.Fail(finding(ErrLost, "the author of the picture %s has retired, and only the servers %q have it", w, servers))
	}
}

// RecordsSafe checks that no write but a picture has been in the phone's outbox since before some time.
func (d *Disk) RecordsSafe(before time.Duration) error {
	for _, w := range d.record.order {
		if h := d.copies[w]; h != nil && h.outbox && h.since < before && !w.isPicture() {
			return finding(ErrWaited, "%s is still %s on %s", w, cmp.Or(w.state, event.Local), d.Name)
		}
	}
	return nil
}

// HasRecords checks that a spare's disk has every write but the pictures that was made before some time.
func (d *Disk) HasRecords(before time.Duration) error {
	for _, w := range d.record.order {
		if w.sent < before && !w.isPicture() && d.copies[w] == nil {
			return finding(ErrWaited, "%s has not reached %s", w, d.Name)
		}
	}
	return nil
}

// Uncaptioned is a chart that a phone was sent, with the written body in place of each picture that has exactly the short
// fields of that. Any other body stays, to be judged as it is.
func (r *Record) Uncaptioned(chart []event.Entry) []event.Entry {
	const longestField = 1000
	chart = slices.Clone(chart)
	for i, e := range chart {
		w := r.writes[e.ID]
		var written, shown map[string]json.RawMessage
		if w == nil || !w.isPicture() || json.Unmarshal(w.Body, &written) != nil || json.Unmarshal(e.Body, &shown) != nil {
			continue
		}
		maps.DeleteFunc(written, func(_ string, value json.RawMessage) bool { return len(value) > longestField })
		if reflect.DeepEqual(written, shown) {
			chart[i].Body = w.Body
		}
	}
	return chart
}

// checkNamesBody holds a picture's record to its body, by the published format.
func (r *Record) checkNamesBody(w *write) {
	const tag = 5
	var want []byte
	if w.isPicture() {
		sum := sha256.Sum256(w.Body)
		want = append(binary.AppendUvarint(nil, uint64(len(w.Body))), sum[:]...)
	}
	if w.Fields.Get(tag) != string(want) {
		r.Fail(finding(ErrStranger, "%s does not name its body as a picture must, and only a picture", w))
	}
}

// PicturesIn is those of some positions that are of pictures.
func (r *Record) PicturesIn(set event.Spans) (pictures event.Spans) {
	for _, span := range set {
		for at := span.First(); at.Seq <= span.To; at.Seq++ {
			if w := r.stamps[at]; w != nil && w.isPicture() {
				pictures = pictures.Extend(at.Span())
			}
		}
	}
	return pictures
}
