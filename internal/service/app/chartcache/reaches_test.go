package chartcache

import (
	"testing"

	"lifeboat/internal/format/census"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// A power cut has put the cache back to its last save, and the engine still has all of the newest term.
func TestHoldingANewTermSaysNothingOfTheEndOfTheLast(t *testing.T) {
	c, entry := open(memstore.New()), history()[0]
	header := census.Header{Edition: census.Edition{Term: term}, Held: event.Spans{{Term: term, From: 1, To: 9}}}
	c.Adopt(&census.List{Header: header}, 1, "A", 0)
	entry.Position.Term = event.NewTerm(2, 0)
	item := runstore.Item{Key: "new", Span: entry.Position.Span(), Parts: run.Whole}
	c.FileItem(item, []event.Entry{entry}, 0, func(*event.Entry, int) bool { return true })
	if c.Reaches(entry.Position) {
		t.Error("it claims all that went before")
	}
	header.Edition.Term = entry.Position.Term
	if c.Adopt(&census.List{Header: header}, 2, "A", 0); !c.Reaches(entry.Position) {
		t.Error("the new term's list is not enough")
	}
}
