package mesh

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"time"

	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

const (
	wardSize  = 30
	crowdTick = 100 * time.Millisecond
)

// A crowd is a site's phones on one channel, with or without a server. The simulator has no airtime, so
// it cannot show a jam. The phones make 60 writes a second, and each app shows its ward. Phone 0 is the best hub.
type crowd struct {
	channel
	random     *rand.Rand
	phones     []*crowdPhone
	elapsed    time.Duration
	served     bool
	writesPerS int
	written    int
	sent       map[string]int // how many dials and so on
	bytes      map[string]int // by kind of message
	// staff, if set, writes and reads in place of the crowd's own simple load. It has each phone in turn.
	staff func(*crowdPhone)
	// These give the time of each write that is not yet copied, and of each that some phone of its ward has yet to show.
	local, unseen map[event.ID]time.Duration
	readers       map[event.ID]map[event.PhoneID]bool
}

type crowdPhone struct {
	bench
	radio
	ward   string
	lost   bool
	served bool // it alone has found a server
	sought bool // it has been told to search for one
	writes []event.Event
	ends   map[Link]*linkEnd
}

// A linkEnd is one phone's end of a connection.
type linkEnd struct {
	phone   *crowdPhone
	number  Link
	out     *queue
	other   *linkEnd
	closed  bool
	dialled bool
	sent    wire.Packer // reads what this end sends
}

// newCrowd gives every ninth phone a slow radio.
func newCrowd(seed byte, phones int) *crowd {
	source := rand.NewChaCha8([32]byte{seed})
	c := &crowd{random: rand.New(source), local: map[event.ID]time.Duration{}, unseen: map[event.ID]time.Duration{}, readers: map[event.ID]map[event.PhoneID]bool{}}
	c.mbitS, c.writesPerS, c.sent, c.bytes = 20, 60, map[string]int{}, map[string]int{}
	server := must(trust.NewServer(must(trust.NewSecret(source)), "test", 0, source))
	members := roster.Load(memstore.New(), server.Site)
	record := func(change roster.Change) { must(0, members.Append(1<<32|4, server.Secret, change)) }
	record(roster.Change{Open: &roster.Opening{Cert: server.Cert}})
	var secrets []trust.Secret
	for i := range phones {
		secrets = append(secrets, must(trust.NewSecret(source)))
		c.phones = append(c.phones, &crowdPhone{ward: fmt.Sprint("ward ", i%(phones/wardSize)), radio: radio{slow: i%9 == 8}, ends: map[Link]*linkEnd{}})
		record(roster.Change{Enrol: &roster.Enrolment{Key: secrets[i].Key(), Name: fmt.Sprint(i), Ward: c.phones[i].ward, Early: true}})
	}
	list, checked := &wire.Hubs{}, map[uint64]*live.Item{}
	for i, p := range c.phones {
		disk := memstore.New()
		p.Mesh = New(Config{Site: server.Site, Secret: secrets[i], Boot: 1 + c.random.Uint64N(1<<40), Roster: members, Table: heard.New(server.Site, members), Store: disk, Carried: stretchstore.Open(disk), Phone: p, Random: source})
		p.Listening([]string{strconv.Itoa(i)}, i == 0)
		p.SetEnabled(c.clock(), true)
		p.showWard(checked)
		if i < 8 {
			list.Best = append(list.Best, p.Self())
		}
	}
	for _, p := range c.phones {
		p.Listed(list)
	}
	return c
}

// showWard opens the app. The phones share their checks of signatures, which would take most of the test's time.
func (p *crowdPhone) showWard(checked map[uint64]*live.Item) {
	p.view.Topics = func(e *event.Event) []post.Topic { return []post.Topic{post.NewTopic(post.Chart, e.Entities[0].Key)} }
	p.view.Shortcuts.Check = func(hash uint64, check func() (*live.Item, error)) (*live.Item, error) {
		if checked[hash] == nil {
			checked[hash] = must(check())
		}
		return checked[hash], nil
	}
	var beds live.Subscription
	for bed := range wardSize {
		beds.Topics = append(beds.Topics, post.NewTopic(post.Chart, fmt.Sprint(p.ward, " bed ", bed)))
	}
	p.view.Subscribe(beds)
}

func (p *crowdPhone) Outbox() (all, _ stretch.Ranges) {
	if len(p.writes) == 0 {
		return nil, nil
	}
	return stretch.Ranges{{Phone: p.self.Phone, Boot: p.cfg.Boot, From: 1, To: uint32(len(p.writes))}}, nil
}

func (p *crowdPhone) OwnWrite(id event.ID) (event.Event, bool) { return p.writes[id.Counter-1], true }

func (*crowdPhone) CarryLimit() int64 { return 1 << 30 }

func (c *crowd) clock() clock.Now { return clock.Now{Mono: c.now} }

func (c *crowd) play(d time.Duration) {
	for end := c.elapsed + d; c.elapsed < end; c.elapsed += crowdTick {
		for i, p := range c.phones {
			c.playUntil(c.elapsed + crowdTick*time.Duration(i)/time.Duration(len(c.phones)))
			if c.staff != nil {
				c.staff(p)
			} else if c.random.IntN(int(time.Second/crowdTick)*len(c.phones)/c.writesPerS) == 0 && !c.served && !p.lost {
				c.write(p)
			}
			c.drain(p)
		}
	}
}

// serve plays some time with a server, which then dies. Nobody writes meanwhile.
func (c *crowd) serve(d time.Duration) {
	c.served = true
	c.play(d)
	c.served = false
}

// lose destroys a phone.
func (c *crowd) lose(p *crowdPhone) {
	p.lost = true
	maps.DeleteFunc(c.local, func(id event.ID, _ time.Duration) bool { return id.Phone == p.self.Phone })
}

// longestWait plays on, and gives the greatest age that any of some writes reaches meanwhile.
func (c *crowd) longestWait(writes map[event.ID]time.Duration, playFor time.Duration) (longest time.Duration) {
	for range playFor / crowdTick {
		c.play(crowdTick)
		for _, at := range writes {
			longest = max(longest, c.now-at)
		}
	}
	return longest
}

// write makes a record for a bed on the ward's screens one time in three, and otherwise one that no app is showing.
func (c *crowd) write(p *crowdPhone) {
	id, bed := event.ID{Phone: p.self.Phone, Boot: p.cfg.Boot, Counter: uint32(len(p.writes) + 1)}, c.random.IntN(3*wardSize)
	p.writes = append(p.writes, event.Event{
		ID: id, Time: c.now.Milliseconds(), Kind: "note", Body: fmt.Appendf(nil, `{"text":"%v"}`, c.random.Perm(60)),
		Entities: []event.Entity{{Type: "patient", Key: fmt.Sprint(p.ward, " bed ", bed)}},
	})
	c.written++
	if c.local[id] = c.now; bed < wardSize {
		c.unseen[id], c.readers[id] = c.now, map[event.PhoneID]bool{id.Phone: true}
	}
}

// show gives the posts that have come to a phone, and counts them as seen there.
func (c *crowd) show(p *crowdPhone) []event.Event {
	writes := p.view.TakeArrived()
	for _, e := range writes {
		if readers := c.readers[e.ID]; readers != nil {
			if readers[p.self.Phone] = true; len(readers) >= wardSize {
				delete(c.unseen, e.ID)
			}
		}
	}
	return writes
}

// drain is the phone's host. Its searches of the network find nothing.
func (c *crowd) drain(p *crowdPhone) {
	if p.lost {
		return
	}
	out, copied := p.Mesh.Drain(c.clock(), Situation{Served: c.served || p.served, Routine: c.served})
	p.sought = p.sought || out.SeekServer
	for _, r := range copied {
		for counter := r.From; counter <= r.To; counter++ {
			delete(c.local, r.At(counter))
		}
	}
	if c.staff == nil {
		c.show(p)
	}
	for _, dial := range out.Dial {
		c.sent["dial"]++
		c.connect(p, dial.Link, c.phones[must(strconv.Atoi(dial.Addresses[0]))])
	}
	for _, send := range out.Send {
		message := must(p.ends[send.Link].sent.Decode(send.Data))
		kind := fmt.Sprintf("%T", message)
		c.sent[kind], c.bytes[kind] = c.sent[kind]+1, c.bytes[kind]+len(send.Data)
		if batch, ok := message.(*wire.Posts); ok && p.ends[send.Link].dialled && len(p.hub.members) == 1 {
			c.sent["posts uploaded alone"] += batch.Fresh
		}
		c.cross(p.ends[send.Link], len(send.Data), func(to *linkEnd) { to.phone.Receive(c.clock(), to.number, send.Data) })
	}
	for _, number := range out.Close {
		p.ends[number].closed = true
		c.cross(p.ends[number], 0, func(to *linkEnd) { to.phone.Closed(c.clock(), to.number) })
	}
}

// cross sends so many bytes from one end of a connection to the other.
func (c *crowd) cross(from *linkEnd, bytes int, arrive func(to *linkEnd)) {
	const framing = 30
	c.send(from.out, bytes+framing, func() {
		if to := from.other; !to.closed && !to.phone.lost {
			to.phone.advance(c.clock())
			arrive(to)
			c.drain(to.phone)
		}
	})
}

// connect takes a round trip for TCP, one for TLS, and one for the WebSocket.
func (c *crowd) connect(member *crowdPhone, number Link, hub *crowdPhone) {
	near := &linkEnd{phone: member, number: number, dialled: true, out: pathBetween(&member.radio, &hub.radio)}
	far := &linkEnd{phone: hub, out: pathBetween(&hub.radio, &member.radio), other: near}
	near.other, member.ends[number] = far, near
	roundTrip := func(bytes int, then func()) {
		c.cross(near, bytes, func(*linkEnd) { c.cross(far, bytes, func(*linkEnd) { then() }) })
	}
	roundTrip(0, func() {
		if member.Answered(number); member.find(number) == nil {
			return
		}
		roundTrip(600, func() {
			c.cross(near, 300, func(*linkEnd) {
				c.cross(far, 150, func(*linkEnd) { member.Opened(c.clock(), number, binding) })
				far.number = hub.Accepted(c.clock(), binding)
				hub.ends[far.number] = far
			})
		})
	})
}
