package handset

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/trust"
)

// pagesKept covers what phones that sync together are sent at once.
const pagesKept = 24

// Pages lets a site's phones share the decoding of each page. It is safe for concurrent use.
type Pages struct {
	recent *lru.Cache[trust.Signature, func() (*run.Unfolded, error)]
}

// NewPages makes an empty cache.
func NewPages() *Pages {
	recent, _ := lru.New[trust.Signature, func() (*run.Unfolded, error)](pagesKept) // fails only for a size below 1
	return &Pages{recent: recent}
}

// Unfold is run.Run.Unfold for a run whose parts have been checked against its seal.
func (p *Pages) Unfold(r run.Run) (*run.Unfolded, error) {
	unfold := sync.OnceValues(r.Unfold)
	if earlier, found, _ := p.recent.PeekOrAdd(r.Seal.Signature, unfold); found {
		return earlier()
	}
	return unfold()
}
