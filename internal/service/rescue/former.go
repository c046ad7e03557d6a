package rescue

import (
	"errors"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// origins is what the roster says of where a site's records came from.
type origins struct {
	founded   int64 // in Unix seconds
	own       map[event.PhoneID]bool
	imported  map[event.PhoneID]string // releases up to 0.5.0 did not put these on the roster
	continued event.Spans
	later     map[event.PhoneID]bool // those of them that the first import to do so did not have
}

var errOwnRecord = errors.New("the site's own records begin here")

// formerPhones is the phones of the site that this one was moved from: the authors of what its history begins with,
// up to the first record that was made here, or that a later import's phone wrote. Unless the roster says that they
// came in one import, their records must show that they were of one site.
func (o origins) formerPhones(snapshot *server.Snapshot) (map[event.PhoneID]bool, error) {
	kin := kinship{firstAt: map[event.PhoneID]event.Position{}}
	noted := false
	err := snapshot.History(func(e *event.Entry) error {
		if o.later[e.ID.Phone] && o.continued.Has(e.Position) { // the terms of two sites can alternate
			return nil
		}
		if o.own[e.ID.Phone] || o.later[e.ID.Phone] || e.ID.Phone == 0 && e.Time >= o.founded*1000 {
			return errOwnRecord
		}
		if len(kin.starts) == 0 {
			_, noted = o.imported[e.ID.Phone]
		}
		kin.add(e)
		return nil
	})
	if errors.Is(err, errOwnRecord) {
		err = nil
	}
	former := map[event.PhoneID]bool{}
	for phone := range kin.firstAt {
		_, imported := o.imported[phone]
		former[phone] = noted && imported || kin.withTheFirst(phone)
	}
	return former, err
}

// ofAThirdSite reports whether a wristband's charts have records of a phone that is neither this site's nor the former
// one's, and none of the former one's.
func (o origins) ofAThirdSite(snapshot *server.Snapshot, charts []event.Entity, former map[event.PhoneID]bool) (bool, error) {
	var third, continued bool
	for _, chart := range charts {
		_, err := snapshot.Charts()(chart, func(entries []event.Entry) []event.Entry {
			for i := range entries {
				if phone := entries[i].ID.Phone; phone != 0 && !o.own[phone] {
					third = third || !former[phone]
					continued = continued || former[phone]
				}
			}
			return entries[:0]
		})
		if err != nil {
			return false, err
		}
	}
	return third && !continued, nil
}

// A kinship cuts a history into stretches that may be of different sites. Each import is stamped after the last, and no
// record of one has an author of another, or had seen a record of another.
type kinship struct {
	starts  []event.Position // of each stretch, in order
	firstAt map[event.PhoneID]event.Position
}

func (k *kinship) add(e *event.Entry) {
	if _, met := k.firstAt[e.ID.Phone]; !met && e.ID.Phone != 0 {
		k.firstAt[e.ID.Phone] = e.Position
	}
	reach := e.Position // the earliest position that is of the same site
	if at, met := k.firstAt[e.ID.Phone]; met {
		reach = at
	}
	// An entry with a note of its former position names what it had seen by another site's positions, which say nothing here.
	if seen := e.Seen.All; e.FirstStamp() == e.Position && len(seen) > 0 && seen[0].First().Before(reach) {
		reach = seen[0].First()
	}
	k.starts = append(k.starts, e.Position)
	for len(k.starts) > 1 && reach.Before(k.starts[len(k.starts)-1]) {
		k.starts = k.starts[:len(k.starts)-1]
	}
}

func (k *kinship) withTheFirst(phone event.PhoneID) bool {
	return len(k.starts) == 1 || k.firstAt[phone].Before(k.starts[1])
}
