package ledger

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const (
	// mostContents is how many bytes of tables of contents stay in memory. At a site of 200 phones that is three weeks of pages.
	mostContents = 24 << 20
	// A larger site has more pages a day, and more patients in each. If one stay's tables did not fit, each read of
	// a chart would read them all again. So the room grows to hold those of a usual stay, up to so many times.
	mostTimesUsual   = 10
	usualStaySeconds = 4 * 24 * 3600
)

// fitContents gives the tables of contents the room that they need, once a second.
func (l *Ledger) fitContents() {
	if l.now < l.fitContentsAt {
		return
	}
	l.fitContentsAt = l.now + time.Second
	var newest int64
	bytes := 0
	for _, s := range slices.Backward(l.sorted) {
		if len(s.items) == 0 {
			continue
		}
		newest = max(newest, s.items[0].Time)
		if s.items[0].Time < newest-usualStaySeconds {
			break
		}
		for _, f := range s.files() {
			if int(f.contents.Length) <= s.page.Len()*2*chartInContents { // a page with more charts than entries is not of patients' stays
				bytes += int(f.contents.Length)
			}
		}
	}
	l.files.contents.growTo(min(bytes+bytes/4, mostTimesUsual*mostContents)) // a cache that is a little too small keeps nothing of use
}

// contents is the table of contents of one file: where each group lies, and whose it is. It is read when it is needed,
// and is laid out so that reading it costs little more than copying it.
type contents struct {
	_      struct{}       `cbor:",toarray"`
	Ends   packed[uint32] // of each group, among the inflated blocks laid end to end
	Blocks packed[block]

	// Only a base has the rest. A group's place is its index in Ends.
	Lengths  packed[uint32]   // by place, in entries
	Borrowed packed[uint32]   // by place, the bytes of the rows that a group points to; empty if none does
	Names    []byte           // by place, the entity's type and then its key
	NameEnds packed[uint32]   // of each of those
	Hashes   packed[uint32]   // of the entities' names, in ascending order
	Places   packed[uint32]   // for each of those
	Authors  packed[event.ID] // the first in the page of each boot
	Kinds    []string

	file string
	term event.Term
}

// packed is a list of values of fixed size. CBOR keeps it as one string of bytes, which is far quicker than item by item.
type packed[T any] []T

// MarshalBinary implements encoding.BinaryMarshaler.
func (p packed[T]) MarshalBinary() ([]byte, error) {
	if len(p) == 0 {
		return nil, nil
	}
	return binary.Append(nil, binary.LittleEndian, []T(p))
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *packed[T]) UnmarshalBinary(data []byte) (err error) {
	if *p = make([]T, len(data)/binary.Size(new(T))); len(*p) > 0 {
		_, err = binary.Decode(data, binary.LittleEndian, []T(*p))
	}
	return err
}

// name lists the entities of a base, which are given by place.
func (c *contents) name(entities []event.Entity) {
	byHash := make([]uint64, len(entities))
	for place, entity := range entities {
		c.Names = append(append(c.Names, entity.Type...), entity.Key...)
		c.NameEnds = append(c.NameEnds, uint32(len(c.Names)-len(entity.Key)), uint32(len(c.Names)))
		byHash[place] = uint64(hashOf(entity))<<32 | uint64(place)
	}
	slices.Sort(byHash)
	for _, both := range byHash {
		c.Hashes, c.Places = append(c.Hashes, uint32(both>>32)), append(c.Places, uint32(both))
	}
}

// entityAt names a group.
func (c *contents) entityAt(place uint32) event.Entity {
	var start uint32
	if place > 0 {
		start = c.NameEnds[2*place-1]
	}
	name := string(c.Names[start:c.NameEnds[2*place+1]])
	typeLength := c.NameEnds[2*place] - start
	return event.Entity{Type: name[:typeLength], Key: name[typeLength:]}
}

// entities names every group, by place.
func (c *contents) entities() []event.Entity {
	entities := make([]event.Entity, len(c.Places))
	for place := range entities {
		entities[place] = c.entityAt(uint32(place))
	}
	return entities
}

// placesOf gives the groups whose entities' names have a hash.
func (c *contents) placesOf(hash uint32) []uint32 {
	from, _ := slices.BinarySearch(c.Hashes, hash)
	to := from
	for to < len(c.Hashes) && c.Hashes[to] == hash {
		to++
	}
	return c.Places[from:to]
}

// placeOf finds an entity's group.
func (c *contents) placeOf(entity event.Entity) (place uint32, found bool) {
	for _, place := range c.placesOf(hashOf(entity)) {
		if c.entityAt(place) == entity {
			return place, true
		}
	}
	return 0, false
}

// describes reports whether the blocks lie in order in so many bytes, and the groups in order in the blocks.
func (c *contents) describes(blockBytes uint32) bool {
	var last block
	for _, b := range c.Blocks {
		if b.End < last.End || b.InflatedEnd < last.InflatedEnd {
			return false
		}
		last = b
	}
	return last.End == blockBytes && slices.IsSorted(c.Ends) && (len(c.Ends) == 0 || c.Ends[len(c.Ends)-1] == last.InflatedEnd)
}

// A section is where a file has its table of contents. The checksum also shows if the file has been replaced by another.
type section struct {
	_                  struct{} `cbor:",toarray"`
	Start, Length, Sum uint32
}

func (s section) read(read func(offset, n int) ([]byte, error)) (*contents, error) {
	data, err := read(int(s.Start), int(s.Length))
	var c contents
	if err != nil || crc32.Checksum(data, castagnoli) != s.Sum || pack.DecodeStored(data, &c) != nil || !c.describes(s.Start) {
		return nil, store.ErrDamaged
	}
	return &c, nil
}

// contentsOf reads the table of contents of one of a decoded page's files.
func (f *files) contentsOf(s *decodedPage, of *file) (*contents, error) {
	if c, ok := f.contents.get(*of); ok {
		return c, nil
	}
	c, err := of.contents.read(f.reader(of.name))
	if err != nil {
		return nil, err
	}
	c.file, c.term = of.name, s.page.Term
	f.contents.add(*of, c, int(of.contents.Length))
	return c, nil
}

// A cache keeps what was last read from files, up to a number of bytes. Its methods are safe on any goroutine.
type cache[V any] struct {
	mutex  sync.Mutex
	byFile *simplelru.LRU[file, weighed[V]]
	size   int
	room   int
}

type weighed[V any] struct {
	value V
	bytes int
}

func newCache[V any](room int) *cache[V] {
	c := &cache[V]{size: room, room: room}
	c.byFile, _ = simplelru.NewLRU(math.MaxInt, func(_ file, old weighed[V]) { c.room += old.bytes }) // fails only for a size of zero
	return c
}

// growTo never makes the cache smaller.
func (c *cache[V]) growTo(size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if size > c.size {
		c.room += size - c.size
		c.size = size
	}
}

func (c *cache[V]) get(key file) (V, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	kept, ok := c.byFile.Get(key)
	return kept.value, ok
}

func (c *cache[V]) add(key file, value V, bytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byFile.Remove(key)
	c.byFile.Add(key, weighed[V]{value, bytes})
	for c.room -= bytes; c.room < 0 && c.byFile.Len() > 1; {
		c.byFile.RemoveOldest()
	}
}

func compareEntities(a, b event.Entity) int {
	if a.Type != b.Type {
		return strings.Compare(a.Type, b.Type)
	}
	return strings.Compare(a.Key, b.Key)
}
