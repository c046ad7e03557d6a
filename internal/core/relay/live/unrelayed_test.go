package live

import (
	"testing"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A oneDose is a phone whose outbox has one write, which was made at time zero.
type oneDose struct{ Phone }

var onlyDose = event.ID{Phone: 9, Boot: 1, Counter: 1}

func (oneDose) Outbox() (all, _ stretch.Ranges) { return stretch.Ranges{stretch.Only(onlyDose)}, nil }

func (oneDose) OwnWrite(id event.ID) (event.Event, bool) {
	return event.Event{ID: id, Kind: "dose", Entities: []event.Entity{{Type: "patient", Key: "0"}}, Body: []byte(`{}`)}, true
}

// An app that is opened as a server starts has no hub, and its handshake may wait for those of the whole site.
func TestAWriteThatHadNoRelayIsPostedAfterASlowHandshake(t *testing.T) {
	for _, c := range []struct {
		age    time.Duration
		hadHub bool
		want   int
	}{{8 * time.Second, false, 1}, {8 * time.Second, true, 0}, {time.Second, true, 1}, {time.Minute, false, 0}} {
		v := New(Config{Self: onlyDose.Phone, Boot: onlyDose.Boot, Secret: memberKey, Phone: oneDose{}})
		if v.Topics = newBench(t).Topics; c.hadHub {
			v.uplink = v.peer(writer)
		}
		posted := 0
		v.StepServer(WithServer{SiteTime: c.age.Milliseconds(), Send: func(m wire.Message) {
			if batch, ok := m.(*wire.Posts); ok {
				posted += len(batch.Signatures) / len(trust.Signature{})
			}
		}})
		if posted != c.want {
			t.Errorf("%+v: %d writes were posted", c, posted)
		}
	}
}

// A write that was held for review is offered again behind newer ones.
func TestNoSignatureRidesOnABatchThatEndsWithAnEarlierBootsWrite(t *testing.T) {
	dose, _ := oneDose{}.OwnWrite(onlyDose)
	earlier, _ := oneDose{}.OwnWrite(event.ID{Phone: onlyDose.Phone, Counter: 7})
	for want, writes := range [][]event.Event{{dose, earlier}, {earlier, dose}} {
		v := New(Config{Self: onlyDose.Phone, Boot: onlyDose.Boot, Secret: memberKey, Phone: oneDose{}})
		v.Topics, v.server = newBench(t).Topics, &serverLink{postsFor: recentFor}
		if got := len(v.PostWithSubmit(writes, 0)); got != want {
			t.Errorf("%d signatures ride on a batch that ends with %v", got, writes[1].ID)
		}
	}
}
