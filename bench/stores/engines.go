package main

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	bolt "go.etcd.io/bbolt"

	"lifeboat/internal/durable"
	"lifeboat/internal/store/diskstore"
)

// A change with no value is a delete.
type change struct {
	key   string
	value []byte
}

type db struct {
	commit func([]change) error
	close  func() error
}

// An engine opens a database. A budget of zero means a server.
type engine func(dir string, budget int64, sync bool) db

var engines = map[string]engine{"log": openLog, "pebble": openPebble, "bbolt": openBolt}

func openLog(dir string, budget int64, sync bool) db {
	s := must(diskstore.Open(dir, diskstore.Options{Budget: budget, NoSync: !sync}))
	return db{close: s.Close, commit: func(changes []change) error {
		for _, c := range changes {
			if c.value == nil {
				s.Delete(c.key)
			} else {
				s.Put(c.key, c.value)
			}
		}
		return s.Sync()
	}}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func openPebble(dir string, budget int64, sync bool) db {
	o := &pebble.Options{Logger: quiet{pebble.DefaultLogger}}
	if budget > 0 { // as small as its log files and tables usefully go
		o.MemTableSize, o.CacheSize, o.L0CompactionThreshold, o.LBaseMaxBytes = 512<<10, 64<<10, 1, 1<<20
		for i := range o.TargetFileSizes {
			o.TargetFileSizes[i] = 256 << 10
		}
	}
	o.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	p := must(pebble.Open(dir, o))
	return db{close: p.Close, commit: func(changes []change) error {
		b := p.NewBatch()
		defer b.Close()
		for _, c := range changes {
			if c.value == nil {
				check(b.Delete([]byte(c.key), nil))
			} else {
				check(b.Set([]byte(c.key), c.value, nil))
			}
		}
		return b.Commit(&pebble.WriteOptions{Sync: sync})
	}}
}

func openBolt(dir string, _ int64, sync bool) db {
	check(durable.MkdirAll(dir))
	b := must(bolt.Open(filepath.Join(dir, "db"), 0o600, &bolt.Options{NoSync: !sync, NoGrowSync: true, NoFreelistSync: true}))
	return db{close: b.Close, commit: func(changes []change) error {
		return b.Update(func(tx *bolt.Tx) error {
			for _, c := range changes {
				// A page has a bucket of its own, or each change would rewrite its neighbours too.
				name := []byte("small")
				if c.key[0] == 'p' {
					name = []byte(c.key)
				}
				switch bucket := must(tx.CreateBucketIfNotExists(name)); {
				case c.value != nil:
					check(bucket.Put([]byte(c.key), c.value))
				case c.key[0] == 'p':
					check(tx.DeleteBucket(name))
				default:
					check(bucket.Delete([]byte(c.key)))
				}
			}
			return nil
		})
	}}
}
