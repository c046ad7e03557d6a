package main

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"lifeboat/internal/event"
	"lifeboat/internal/pack"
	"lifeboat/internal/stock"
)

const (
	digestRow      = 'd'
	entryRow       = 'e'
	fingerprintRow = 'f'
)

// rows keeps a row in Pebble for each entry and entity. It has no log, since all of it can be recomputed.
type rows struct {
	*known
	runs *stock.Stock
	db   *pebble.DB
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func openRows(dir string, runs *stock.Stock, snappy bool) finder {
	options := &pebble.Options{
		DisableWAL: true, MemTableSize: 32 << 20, LBaseMaxBytes: 512 << 20, L0CompactionThreshold: 8, L0StopWritesThreshold: 1000,
		Logger: quiet{pebble.DefaultLogger},
	}
	compression := sstable.NoCompression
	if snappy {
		compression = sstable.SnappyCompression
	}
	for i := range options.Levels {
		options.Levels[i].BlockSize = 32 << 10
		options.Levels[i].Compression = func() *sstable.CompressionProfile { return compression }
	}
	r := rows{newKnown(), runs, must(pebble.Open(dir, options))}
	r.scan([]byte{digestRow}, func(value []byte) {
		var d digest
		check(pack.Decode(value, &d))
		r.add(&d)
	})
	return r
}

func appendPosition(key []byte, at event.Position) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, uint64(at.Term)), at.Seq)
}

func appendEntity(key []byte, entity event.Entity) []byte {
	key = append(key, entryRow)
	for _, name := range []string{entity.Type, entity.Key} {
		key = append(binary.AppendUvarint(key, uint64(len(name))), name...)
	}
	return key
}

// absorb does not write again the rows of essential entries that an earlier stage gave it.
func (r rows) absorb(items []stock.Item) {
	again := len(r.seen) > 0
	each(items, func(_ int, it stock.Item) {
		held := must(r.runs.Read(it))
		entries, batch, fingerprint := must(held.Open()), r.db.NewBatchWithSize(6<<20), sha256.New()
		var key, value []byte
		for i := range entries {
			e := &entries[i]
			value = e.Append(value[:0])
			if fingerprint.Write(value); again && e.Essential {
				continue
			}
			for _, entity := range e.Entities {
				key = appendPosition(appendEntity(key[:0], entity), e.Position)
				check(batch.Set(key, value, nil))
			}
		}
		check(batch.Set(appendPosition([]byte{fingerprintRow}, it.Span.First()), fingerprint.Sum(nil), nil))
		if !again {
			d := digestOf(entries)
			check(batch.Set(appendPosition([]byte{digestRow}, it.Span.First()), pack.Encode(d), nil))
			r.add(d)
		}
		check(batch.Commit(pebble.NoSync))
		check(batch.Close())
	})
}

func (r rows) scan(prefix []byte, visit func(value []byte)) {
	rows := must(r.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: append(prefix[:len(prefix):len(prefix)], 0xff)}))
	for rows.First(); rows.Valid(); rows.Next() {
		visit(rows.Value())
	}
	check(rows.Close())
}

func (r rows) chart(entity event.Entity) []event.Entry {
	var canonical []byte
	n := 0
	r.scan(appendEntity(nil, entity), func(value []byte) { canonical, n = append(canonical, value...), n+1 })
	return r.stamps.Order().Arrange(must(event.ReadEntries(make([]event.Entry, 0, n), canonical)))
}

func (r rows) close() {
	check(r.db.Flush())
	check(r.db.Close())
}
