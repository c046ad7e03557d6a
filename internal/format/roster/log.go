package roster

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

// ErrForged is returned for a piece that no server of the site signed.
var ErrForged = errors.New("the roster record is forged or damaged")

var errEarlierMissing = errors.New("earlier roster records are missing")

const (
	keyPrefix = "t"
	// countKey holds how many records have been stored. A piece that is missing from the middle of a log breaks its
	// chain, but the store drops what is damaged, and a log that has lost its end looks complete.
	countKey = keyPrefix + "n"
)

// A Piece is the end of one term's log. Its signature covers the hash of the whole log, so one check serves all of it.
type Piece struct {
	_         struct{} `cbor:",toarray"`
	Term      event.Term
	Skip      uint32 // how many records come before these
	Records   [][]byte
	Signature trust.Signature
}

type log struct {
	server  trust.Key
	kit     trust.Lineage // of the kit that made the server
	records [][]byte
	head    event.Hash  // head' = Link(head, SHA-256('R' ‖ record)), from the term's number
	signed  []signedEnd // one for each piece that it came in
}

// A Roster is the logs that one server or phone holds, and what they add up to.
type Roster struct {
	store    store.Store
	site     trust.Key
	logs     map[event.Term]*log
	terms    []event.Term // ascending
	length   int          // records, in all the logs
	checked  *trust.Cert  // the last that was found to be the site's
	torn     bool
	stranded []Piece       // stored after one that is damaged, in order
	trusted  trust.Lineage // see TrustKit
	state
}

// Load reads a roster from a store, trusting the store's checksums. What follows a damaged piece is left out
// until that has been fetched again.
func Load(st store.Store, site trust.Key) *Roster {
	r, _ := load(st, site, false)
	return r
}

// Verify checks every signature of a stored roster.
func Verify(st store.Store, site trust.Key) error {
	_, err := load(st, site, true)
	return err
}

func load(st store.Store, site trust.Key, verify bool) (*Roster, error) {
	r := &Roster{store: st, site: site, logs: map[event.Term]*log{}}
	var faults []error
	for _, key := range slices.Sorted(maps.Keys(st.List())) {
		if !IsKey(key) || key == countKey || key == trustedKey {
			continue
		}
		var p Piece
		err := pack.Load(st, key, &p)
		if err == nil {
			_, err = r.extend(p, verify)
		}
		if errors.Is(err, errEarlierMissing) {
			r.stranded = append(r.stranded, p)
		}
		if err != nil {
			faults = append(faults, fmt.Errorf("roster of term %s: %w", p.Term, err))
		}
	}
	var stored int
	_ = pack.Load(st, countKey, &stored) // stores from before 0.5.0 have none, and a damaged one is in the store's report
	if r.length < stored && len(faults) == 0 {
		faults = append(faults, fmt.Errorf("the roster has lost %d of its %d records", stored-r.length, stored))
	}
	// One bad block can take the last piece and the count beside it, so any damage may have been the roster's.
	r.torn = len(faults) > 0 || len(st.Damage()) > 0
	_ = pack.Load(st, trustedKey, &r.trusted) // if it is lost, its holder decides again
	r.refold()
	return r, errors.Join(faults...)
}

// Torn reports whether Load may have found less than had been stored.
func (r *Roster) Torn() bool { return r.torn }

// Merge adds what is new in the pieces, and stops at the first that does not check.
func (r *Roster) Merge(pieces []Piece) error {
	for _, p := range pieces {
		if err := r.add(p, true); err != nil {
			return err
		}
		r.rejoin(p.Term)
	}
	return nil
}

// rejoin adds the stranded pieces that a term's log now reaches.
func (r *Roster) rejoin(term event.Term) {
	r.stranded = slices.DeleteFunc(r.stranded, func(p Piece) bool {
		return p.Term == term && !errors.Is(r.add(p, true), errEarlierMissing)
	})
}

// Append signs a change into the log of a term that this server opened, or is opening with it.
func (r *Roster) Append(term event.Term, secret trust.Secret, change Change) error {
	if change.Open != nil || change.Founding != nil {
		change.Follows = &Link{Records: r.Vector().Minus(r.cited)}
	}
	l := r.logOf(term)
	p := Piece{Term: term, Skip: uint32(len(l.records)), Records: [][]byte{pack.Encode(change)}}
	head := link(l.head, p.Records)
	p.Signature = secret.Sign(trust.ForRoster, head[:])
	return r.add(p, false)
}

func (r *Roster) add(p Piece, verify bool) error {
	added, err := r.extend(p, verify)
	if added == 0 {
		return err
	}
	end := p.Skip + uint32(len(p.Records))
	// Only the new records were checked, so only they are stored.
	p.Skip = end - uint32(added)
	p.Records = p.Records[len(p.Records)-added:]
	key := binary.BigEndian.AppendUint64([]byte(keyPrefix), uint64(p.Term))
	key = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(key, p.Skip), end)
	r.store.Put(string(key), pack.Record(p))
	r.store.Put(countKey, pack.Record(r.length))
	r.foldNewest(p.Term, added)
	return nil
}

// extend returns how many records were new.
func (r *Roster) extend(p Piece, verify bool) (int, error) {
	l := r.logOf(p.Term)
	known := len(l.records) - int(p.Skip)
	if known < 0 {
		return 0, errEarlierMissing
	}
	if known >= len(p.Records) {
		return 0, nil
	}
	fresh := p.Records[known:]
	if len(l.records) == 0 {
		opening := decode(fresh[0]).Open
		if opening == nil || p.Term.Number() == 0 || verify && (!r.isSites(opening.Cert) || r.usesUpTerms(p.Term, opening.Cert)) {
			return 0, ErrForged
		}
		l.server = opening.Cert.Key
		l.kit = opening.Cert.Lineage
	}
	head := link(l.head, fresh)
	if verify && !l.server.Signed(trust.ForRoster, head[:], p.Signature) {
		return 0, ErrForged
	}
	l.records = append(l.records, fresh...)
	r.length += len(fresh)
	l.head = head
	l.signed = append(l.signed, signedEnd{records: len(l.records), bytes: l.bytes() + sizeOf(fresh), signature: p.Signature})
	r.logs[p.Term] = l
	if i, found := slices.BinarySearch(r.terms, p.Term); !found {
		r.terms = slices.Insert(r.terms, i, p.Term)
	}
	return len(fresh), nil
}

// isSites reports whether a kit of the site made a certificate. A server opens all its terms with the same one, which is checked once.
func (r *Roster) isSites(cert trust.Cert) bool {
	if r.checked != nil && *r.checked == cert {
		return true
	}
	if !cert.From(r.site) {
		return false
	}
	r.checked = &cert
	return true
}

func (r *Roster) logOf(term event.Term) *log {
	if l := r.logs[term]; l != nil {
		return l
	}
	l := &log{}
	binary.BigEndian.PutUint64(l.head[:], uint64(term))
	return l
}

func link(head event.Hash, records [][]byte) event.Hash {
	for _, record := range records {
		head = event.Link(head, sha256.Sum256(append([]byte{'R'}, record...)))
	}
	return head
}

// decode reads a record. One that this version cannot read changes nothing, but is kept and passed on.
func decode(record []byte) (c Change) {
	if pack.Decode(record, &c) != nil {
		return Change{}
	}
	return c
}

// Vector says how much of each log is held.
func (r *Roster) Vector() Vector {
	v := make(Vector, len(r.terms))
	for i, term := range r.terms {
		v[i] = event.Span{Term: term, From: 1, To: uint32(len(r.logs[term].records))}
	}
	return v
}

// Highest is the highest term known, or zero. On a phone it is the fence.
func (r *Roster) Highest() event.Term {
	if len(r.terms) == 0 {
		return 0
	}
	return r.terms[len(r.terms)-1]
}

// ServerOf is the key of the server that opened a term.
func (r *Roster) ServerOf(term event.Term) (trust.Key, bool) {
	l := r.logOf(term)
	return l.server, len(l.records) > 0
}
