package handset

import (
	"maps"
	"slices"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/live"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/post"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// A Board stands in for an app that is open on a ward's board. It subscribes to what the app would, with one chart open,
// and learns of the patients who come and go in an outage only from the posts that it is sent.
type Board struct {
	Ward string
	// Shown is told of each write that reaches the phone.
	Shown func(writes []event.Event)

	mu       sync.Mutex
	host     *phonehost.Host
	patients Patients
	open     event.Entity // the chart that is open, until that patient leaves
}

// Patients is some patients, with the topics of their care.
type Patients map[event.Entity][]post.Topic

// PatientsOf works out those topics.
func PatientsOf(list []event.Entity) Patients {
	patients := Patients{}
	for _, patient := range list {
		patients[patient] = topics.BoardRow(patient)
	}
	return patients
}

// List gives the board its patients, as a server's list of the charts in use would.
func (b *Board) List(patients Patients) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.patients = Patients{}
	maps.Copy(b.patients, patients)
	b.subscribe()
}

func (b *Board) attach(host *phonehost.Host) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.host = host
	b.subscribe()
}

func (b *Board) take() {
	b.mu.Lock()
	defer b.mu.Unlock()
	var writes []event.Event
	b.host.Do(func(p *phone.Phone, _ clock.Now) { writes = p.Mesh().View().TakeArrived() })
	b.Shown(writes)
	changed := false
	for i := range writes {
		e := &writes[i]
		switch patient := e.Entities[0]; {
		case e.Kind == record.KindDischarge && b.patients[patient] != nil:
			delete(b.patients, patient)
			changed = true
		case e.Kind != record.KindRegister && e.Kind != record.KindMove:
		case b.patients[patient] == nil && slices.Contains(topics.Of(e), topics.Ward(b.Ward)):
			b.patients[patient], changed = topics.BoardRow(patient), true
		}
	}
	if changed {
		b.subscribe()
	}
}

func (b *Board) subscribe() {
	if b.host == nil || b.patients == nil {
		return
	}
	sub := live.Subscription{Topics: []post.Topic{topics.Ward(b.Ward)}}
	patients := slices.SortedFunc(maps.Keys(b.patients), func(x, y event.Entity) int { return strings.Compare(x.Key, y.Key) })
	for _, patient := range patients {
		sub.Topics = append(sub.Topics, b.patients[patient]...)
	}
	sub.Topics = append(sub.Topics, topics.Blood, topics.Patients)
	b.host.Do(func(p *phone.Phone, _ clock.Now) {
		if b.patients[b.open] == nil && len(patients) > 0 {
			b.open = patients[int(p.Mesh().Self().Phone>>1)%len(patients)]
		}
		sub.Urgent = []post.Topic{topics.Observations(b.open)}
		for _, member := range p.Roster().Members() {
			if member.Ward == b.Ward {
				sub.Phones = append(sub.Phones, member.Phone)
				sub.Topics = append(sub.Topics, topics.TriagesBy(member.Phone))
			}
		}
		p.Mesh().View().Subscribe(sub)
	})
}

// postsKept covers the writes of one hop.
const postsKept = 1 << 17

// SharedChecks lets a site's phones share the checking of each post's signature, which each would do on its own processor.
func SharedChecks() func(hash uint64, check func() (*live.Item, error)) (*live.Item, error) {
	checked, _ := lru.New[uint64, *live.Item](postsKept) // fails only for a size below 1
	return func(hash uint64, check func() (*live.Item, error)) (*live.Item, error) {
		if it, found := checked.Get(hash); found {
			return it, nil
		}
		it, err := check()
		if err == nil {
			checked.Add(hash, it)
		}
		return it, err
	}
}
