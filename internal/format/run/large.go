package run

import (
	"encoding/binary"
	"errors"
	"slices"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
)

// This file holds large bodies, such as photos, apart from pages. Each is sealed as a run of its own. Its page still
// names it, and has its entry's digest in place of its body, so the page's chains can be checked without it.
//
// The other bodies of such a page, and the bodies of any slice of it, start with what is left out:
//
//	count(1) ‖ count × (place in the run(2) ‖ digest(32))

const (
	// LargeBody is the size from which a body that is not essential is held apart.
	LargeBody = 32 << 10
	// MaxApart is the most bodies that one run leaves out. A store's key must be able to list them.
	MaxApart = 64
)

var errBadOmissions = errors.New("the list of bodies that are held apart is malformed")

// IsLarge reports whether an entry's body is one to hold apart.
func IsLarge(e event.Entry) bool { return !e.Essential && (len(e.Body) >= LargeBody || e.Detached()) }

// apart reports whether the signer holds an entry's body apart. It always does a blob, which may not have come.
func (s Signer) apart(e *event.Entry) bool { return (s.HoldsApart || e.Detached()) && IsLarge(*e) }

// Bare is some entries without their blobs. It does not change them.
func Bare(entries []event.Entry) []event.Entry {
	if !slices.ContainsFunc(entries, func(e event.Entry) bool { return e.Body != nil && e.Detached() }) {
		return entries
	}
	entries = slices.Clone(entries)
	for i := range entries {
		entries[i].Event = entries[i].WithoutBlob()
	}
	return entries
}

// checkBlobs holds each blob to its entry, since no chain or fingerprint does.
func checkBlobs(entries []*event.Entry) error {
	for _, e := range entries {
		if err := e.CheckBlob(); err != nil {
			return err
		}
	}
	return nil
}

// An omission stands in a page for a body that is held apart.
type omission struct {
	Place  uint16
	Digest event.Hash
}

type omissions []omission

func (s Signer) omissionsOf(entries []event.Entry) (all omissions) {
	for i := range entries {
		if s.apart(&entries[i]) {
			all = append(all, omission{Place: uint16(i), Digest: event.Digest(entries[i].AppendHashed(nil))})
		}
	}
	return all
}

// others is those of a run's entries whose bodies are not left out. It overwrites the list.
func (all omissions) others(entries []*event.Entry, seal *Seal) []*event.Entry {
	if len(all) == 0 {
		return entries
	}
	return slices.DeleteFunc(entries, func(e *event.Entry) bool {
		return slices.ContainsFunc(all, func(o omission) bool { return seal.From+uint32(o.Place) == e.Position.Seq })
	})
}

// encode gives the list, if it is not empty, and then the bodies of the other entries.
func (all omissions) encode(entries []*event.Entry, seal *Seal, effort codec.Effort) []byte {
	if len(all) == 0 {
		return codec.EncodeBodies(entries, effort)
	}
	data, _ := binary.Append([]byte{byte(len(all))}, binary.BigEndian, all) // its size is fixed
	if others := all.others(slices.Clone(entries), seal); len(others) > 0 {
		data = append(data, codec.EncodeBodies(others, effort)...)
	}
	return data
}

// omits reports whether the seal is that of a page with some bodies left out.
func (s *Seal) omits() bool { return s.Empty.Has(Apart) && len(s.Hashes[headsPart]) > 0 }

// splitOmissions takes the list off the front of some bodies, if the seal says that there is one.
func (s *Seal) splitOmissions(data []byte) (all omissions, bodies []byte, err error) {
	if !s.omits() {
		return nil, data, nil
	}
	if len(data) == 0 || data[0] == 0 || data[0] > MaxApart {
		return nil, nil, errBadOmissions
	}
	all = make(omissions, data[0])
	n, err := binary.Decode(data[1:], binary.BigEndian, all)
	for i, o := range all {
		if err != nil || int(o.Place) >= s.Span().Len() || i > 0 && o.Place <= all[i-1].Place {
			return nil, nil, errBadOmissions
		}
	}
	return all, data[1+n:], nil
}

// decodeBodies undoes encode. It overwrites the list of entries.
func (s *Seal) decodeBodies(scratch *codec.Scratch, data []byte, entries []*event.Entry) error {
	all, bodies, err := s.splitOmissions(data)
	entries = all.others(entries, s)
	if err != nil || len(all) > 0 && len(entries) == 0 {
		return err
	}
	if err := scratch.DecodeBodies(bodies, entries, MaxBodies); err != nil {
		return err
	}
	return checkBlobs(entries)
}

// omitted is what the run's slice or its other bodies say is left out. It is empty if it has neither, or they cannot be opened.
func (r *Run) omitted() omissions {
	bodies := r.Data[restPart]
	if len(bodies) == 0 && r.Slice != nil {
		bodies = r.Slice.Bodies
	}
	all, _, _ := r.Seal.splitOmissions(bodies)
	return all
}

// Omitted is the places of the entries whose bodies a page, or a slice of it, leaves out, counted from its first.
func (r *Run) Omitted() (places []uint16) {
	for _, o := range r.omitted() {
		places = append(places, o.Place)
	}
	return places
}

// OmittedDigests is the digests of those entries, by position.
func (r *Run) OmittedDigests() map[event.Position]event.Hash {
	digests := map[event.Position]event.Hash{}
	for _, o := range r.omitted() {
		digests[event.Position{Term: r.Seal.Term, Seq: r.Seal.From + uint32(o.Place)}] = o.Digest
	}
	return digests
}

// omit has the chains go by the digests of the bodies that are left out.
func (c *chains) omit(all omissions) *chains {
	c.omitted = all
	for _, o := range all {
		c.digests[o.Place] = o.Digest
	}
	return c
}
