package phone

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

// Errors that hosts tell apart.
var (
	ErrNotEnrolled = errors.New("this phone has not joined a site")
	ErrEnrolled    = errors.New("this phone has already joined a site")
	ErrRefused     = errors.New("the server refused this phone")
	ErrOtherSite   = fmt.Errorf("%w: it belongs to another site, or was not made with this site's kit", ErrRefused)
	errStranded    = errors.New("this phone has writes that a new enrolment could not send; export them, then join from an empty folder")
	errMirror      = errors.New("a mirror takes no writes")
)

// An identity cannot be fetched again, so it is kept twice.
var identityKeys = []string{"pi0", "pi1"}

type identity struct {
	_       struct{} `cbor:",toarray"`
	Site    trust.Key
	Secret  trust.Secret
	URL     string
	Token   *wire.Token // until the enrolment is done
	retired bool        // the phone has erased itself, and takes no more writes
}

// A retiredIdentity takes the place of an identity in its records. No damage can then take the mark of retirement and
// leave the key, with which the phone would take writes that no server waits for.
type retiredIdentity struct {
	Identity identity `cbor:"1,keyasint"`
}

// Create gives a store an identity. The enrolment happens on the next connection.
// An enrolment that was begun and not done keeps its key, so that it can be finished.
func Create(st store.Store, inv wire.Invitation, random io.Reader) error {
	id, err := loadIdentity(st)
	if errors.Is(err, store.ErrUnreadable) {
		return err
	}
	if err == nil && id.Token == nil {
		return ErrEnrolled
	}
	if err != nil || id.Site != inv.Site {
		if hasWrites(st) {
			return errStranded
		}
		id.Secret, err = trust.NewSecret(random)
		if err != nil {
			return err
		}
	}
	identity{Site: inv.Site, Secret: id.Secret, URL: inv.URL, Token: &inv.Token}.save(st)
	return nil
}

func (id identity) save(st store.Store) {
	record := pack.Record(id)
	if id.retired {
		record = pack.Record(retiredIdentity{id})
	}
	for _, key := range identityKeys {
		st.Put(key, record)
	}
}

// readIdentity reads one of the two copies.
func readIdentity(st store.Store, key string) (identity, error) {
	var id identity
	err := pack.Load(st, key, &id)
	if err == nil || errors.Is(err, store.ErrUnreadable) {
		return id, err
	}
	var former retiredIdentity
	err = pack.Load(st, key, &former)
	former.Identity.retired = true
	return former.Identity, err
}

func loadIdentity(st store.Store) (identity, error) {
	var found []identity
	var unreadable error
	for _, key := range identityKeys {
		id, err := readIdentity(st, key)
		if err == nil {
			found = append(found, id)
		} else if errors.Is(err, store.ErrUnreadable) {
			unreadable = err
		}
	}
	if len(found) == 0 {
		return identity{}, cmp.Or(unreadable, store.Unread(st), ErrNotEnrolled)
	}
	id := found[0]
	marked := pack.Load(st, oldRetiredKey, new(bool)) == nil
	id.retired = marked || slices.ContainsFunc(found, func(one identity) bool { return one.retired })
	mend := len(found) < len(identityKeys) || slices.ContainsFunc(found, func(one identity) bool { return one.retired != id.retired })
	if mend && unreadable == nil {
		id.save(st)
	}
	return id, nil
}

// SiteOf is the site that a phone's store belongs to. It changes nothing but a damaged copy of the identity.
func SiteOf(st store.Store) (trust.Key, error) {
	id, err := loadIdentity(st)
	return id.Site, err
}

const (
	stateKey   = "ps"
	heardKey   = "pw" // the last boot that a server welcomed
	earlierKey = "pE" // the boots since that one which the list has no room for
	// A phone lists this many boots, and more while any of them may be the last that a server has heard.
	usualBoots = 8
	maxBoots   = 48 // a store keeps a copy of a vital record only if it is small
)

// state is what a phone remembers besides its runs, roster and outbox.
type state struct {
	_        struct{} `cbor:",toarray"`
	Boots    []uint64
	Duty     event.Spans
	AsOf     int64  // the server's time at the last complete sync
	Standing string // and the site's standing then
}

func (p *Phone) saveState() { p.store.Put(stateKey, pack.Record(p.state)) }

// startBoot adds a boot to the short list that the phone shows to servers, by which they tell it from a copy of it.
func (p *Phone) startBoot(boot uint64) {
	if err := pack.Load(p.store, stateKey, &p.state); err != nil {
		p.state = state{Duty: p.runStore.Holdings().Whole} // it may have promised to keep any of it
	}
	if p.roster.Torn() { // the lost part may have a revocation, whose runs were being kept for review
		p.state.Duty = p.state.Duty.Union(p.runStore.Holdings().Whole)
	}
	p.recallBoots()
	line := p.self().Line
	var heard uint64
	_ = pack.Load(p.store, heardKey, &heard) // there is none before the first welcome
	marksLine := func(b uint64) bool { return roster.Clone{Phone: p.outbox.next.Phone, Boot: b}.Line() == line }
	var overflow []uint64
	if p.state.Boots, overflow = trimBoots(append(p.state.Boots, boot), heard, marksLine); len(overflow) > 0 {
		earlier := append(p.earlierBoots(), overflow...)
		p.store.Put(earlierKey, pack.Record(earlier[:min(len(earlier), wire.MaxEarlierBoots)])) // a full disk came before the starts
	}
	p.saveBoots()
}

// trimBoots drops the oldest, but never one that marks this device as a clone, or the last that is known to have been heard.
// A server may have heard a later one too, while the disk was full or in a handshake that was cut, so those go last,
// and are given as its overflow.
func trimBoots(boots []uint64, heard uint64, marksLine func(uint64) bool) (kept, overflow []uint64) {
	for len(boots) > usualBoots {
		oldest := slices.IndexFunc(boots, func(b uint64) bool { return b != heard && !marksLine(b) })
		if oldest > slices.Index(boots, heard) {
			if len(boots) <= maxBoots {
				break
			}
			overflow = append(overflow, boots[oldest])
		}
		boots = slices.Delete(boots, oldest, oldest+1)
	}
	return boots, overflow
}

func (p *Phone) earlierBoots() (boots []uint64) {
	_ = pack.Load(p.store, earlierKey, &boots) // there are seldom any
	return boots
}

// noteWelcomed records, once in a boot, that a server has heard it.
func (p *Phone) noteWelcomed() {
	var heard uint64
	if pack.Load(p.store, heardKey, &heard) != nil || heard != p.outbox.next.Boot {
		p.store.Put(heardKey, pack.Record(p.outbox.next.Boot))
		if len(p.earlierBoots()) > 0 {
			p.store.Delete(earlierKey)
		}
	}
}

func (p *Phone) self() roster.Member {
	m, _ := p.roster.Member(p.roster.LineOf(p.outbox.next.Phone, p.state.Boots))
	return m
}
