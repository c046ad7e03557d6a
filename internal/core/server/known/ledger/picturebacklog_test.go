package ledger_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/storetest"
)

// A meteredCache adds up the lengths of the files that are put in it.
type meteredCache struct {
	store.FileCache
	written int
}

func (c *meteredCache) Put(name string, write func(io.Writer) error) error {
	err := c.FileCache.Put(name, write)
	c.written += c.List()[name]
	return err
}

func TestAPictureThatComesLateDoesNotRewriteItsPagesOthers(t *testing.T) {
	f := newFixture(t, 1)
	cache := &meteredCache{FileCache: f.fileCache}
	f.Ledger = ledger.Open(f.runStore, cache, ledger.Options{})
	pictures := f.entries[:smallPage/2]
	for i := range pictures {
		picture := &pictures[i]
		picture.Kind, picture.Essential = "picture", false
		picture.Body = fmt.Appendf(nil, `{"data": %q}`, bytes.Repeat([]byte("A"), event.LeastPicture))
		picture.Detach()
	}
	f.fetch(run.Whole | run.Apart)
	for _, picture := range pictures {
		body, _, err := f.runStore.Add(signer(t, smallTerm).SealAll([]event.Entry{picture}, run.Whole, codec.Quick)[0])
		storetest.Must(t, err)
		f.Absorb(body)
		f.work()
	}
	f.check(all)
	kept := 0
	for _, length := range cache.List() {
		kept += length
	}
	knownbug.Expect(t, "N4600", cache.written <= 4*kept, "it wrote %d bytes, to keep %d", cache.written, kept)
}
