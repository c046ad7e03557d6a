package tally

import (
	"slices"
	"strconv"
	"sync"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/harness/drill/judge"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
)

// A Claim is what one boot of one phone wrote and was told, or the total of a crew's.
type Claim struct {
	Key   string `json:"k"`
	Phone int    `json:"ph"`
	Local int    `json:"l"` // its first so many writes were called local
	Safe  int    `json:"s"` // and safe
	// Held counts its first writes that were each called copied or safe, and Copied all that were called copied.
	Held   int `json:"h,omitempty"`
	Copied int `json:"c,omitempty"`
	// Digests has the digest of its first From writes, and of each longer run up to all of them.
	From    int      `json:"f"`
	Digests []uint32 `json:"d"`
	// Places is of the positions that it was told, if it was told one for every write before any fault.
	Places uint32 `json:"p,omitempty"`
	Lost   bool   `json:"lost,omitempty"` // the phone is gone
	Cut    bool   `json:"cut,omitempty"`  // the machine lost power, so its last writes may be unrecorded
}

type boot struct {
	phone        int
	digests      []uint32 // of each run from the first write, the empty one included
	writes       []write
	local, safe  int
	held, copied int
	stamped      int
	places       uint32
	settled      bool
}

type write struct {
	backlog, stamped, copied, safe bool
}

// A Diary is the record of some phones of one site. It is a handset.Recorder, and is safe for concurrent use.
type Diary struct {
	// Changed is raised whenever the claims may have changed.
	Changed wake.Signal

	mu       sync.Mutex
	earlier  []Claim
	boots    map[event.ID]*boot
	lost     map[int]bool
	backlogS float64 // writes due before this are the backlog
	stampedS float64 // when the last of those was stamped
}

// NewDiary starts a record. Earlier are the claims that outlived a power cut, and backlogS is when the site's last
// server starts.
func NewDiary(earlier []Claim, backlogS float64) *Diary {
	for i := range earlier {
		earlier[i].Cut = earlier[i].Cut || earlier[i].Places == 0
	}
	return &Diary{Changed: wake.New(), earlier: earlier, boots: map[event.ID]*boot{}, lost: map[int]bool{}, backlogS: backlogS}
}

// Wrote notes a write that a phone took.
func (d *Diary) Wrote(line workload.Event, id event.ID, refusal error, _ bool) {
	if refusal != nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	id = id.OfBoot()
	if d.boots[id] == nil {
		d.boots[id] = &boot{phone: line.Phone, digests: []uint32{0}}
	}
	b := d.boots[id]
	w := line.Write
	b.digests = append(b.digests, mix(uint64(b.digests[len(b.writes)]), judge.Digest(w.Entities, w.Kind, w.Body)))
	b.writes = append(b.writes, write{backlog: line.T < d.backlogS})
}

// Told notes what a phone showed its user at time t.
func (d *Diary) Told(t float64, notices []phone.Notice) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, n := range notices {
		if b := d.boots[n.ID.OfBoot()]; b != nil && n.State != event.Refused && b.note(n) {
			d.stampedS = max(d.stampedS, t)
		}
	}
	d.Changed.Raise()
}

// note reports whether this is the first stamp of a write of the backlog.
func (b *boot) note(n phone.Notice) (cleared bool) {
	w := &b.writes[n.ID.Counter-1]
	b.local = max(b.local, int(n.ID.Counter))
	if n.Position.Seq != 0 && !w.stamped {
		w.stamped = true
		b.stamped++
		b.places += place(n.ID.Counter, n.Position)
		cleared = w.backlog
	}
	for w.safe = w.safe || n.State == event.Safe; b.safe < len(b.writes) && b.writes[b.safe].safe; {
		b.safe++
	}
	if n.State == event.Copied && !w.copied {
		w.copied = true
		b.copied++
	}
	for b.held < len(b.writes) && (b.writes[b.held].copied || b.writes[b.held].safe) {
		b.held++
	}
	return cleared
}

// Skip is part of handset.Recorder. Lines that no phone took are owed by nobody.
func (*Diary) Skip(int) {}

// Saw is part of handset.Recorder. A summary has no room for what each author had seen.
func (*Diary) Saw(int, event.Position) {}

// Indexed is part of handset.Recorder. A summary has no room for what each phone holds.
func (*Diary) Indexed(event.Position, event.ID) {}

// Settle marks the end of the history. A boot whose writes have all been stamped by now must keep their positions.
func (d *Diary) Settle() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, b := range d.boots {
		b.settled = b.stamped == len(b.writes)
	}
}

// Lose notes that a phone is gone for good.
func (d *Diary) Lose(phone int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lost[phone] = true
}

// Claims sums up every boot, and says when the last write of the backlog was stamped.
func (d *Diary) Claims() (claims []Claim, stampedS float64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range d.earlier {
		c.Lost = c.Lost || d.lost[c.Phone]
		claims = append(claims, c)
	}
	for id, b := range d.boots {
		c := Claim{Key: bootKey(b.phone, id), Phone: b.phone, Local: b.local, Safe: b.safe, Held: b.held, Copied: b.copied, From: b.local, Lost: d.lost[b.phone]}
		if c.Lost {
			c.From = b.safe
		}
		c.Digests = slices.Clone(b.digests[c.From:])
		if b.settled {
			c.Places = b.places
		}
		claims = append(claims, c)
	}
	return claims, d.stampedS
}

// Fold adds up a crew's claims, for a site with too many boots to list. It owes every write that was called local.
func Fold(claims []Claim, crew int) []Claim {
	total := Claim{Key: strconv.Itoa(crew), Digests: []uint32{0}}
	for _, c := range claims {
		total.Local += c.Local
		total.Safe += c.Safe
		total.Copied += c.Copied
		total.Cut = total.Cut || c.Cut
		total.Digests[0] += c.Digests[c.Local-c.From]
	}
	total.From = total.Local
	return []Claim{total}
}
