package cases

import (
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

func TestARecipientsRowCostsTheSameInALargeDonation(t *testing.T) {
	reads := func(bags int) (reads int) {
		site := &stockedSite{stillServer: serverWith()}
		for n := range bags {
			site.add("blood_receive", `{"group":"O-"}`, bag(n))
		}
		site.add("register", `{"admit":true}`, bandNumbered(0))
		site.add("transfusion", `{}`, bandNumbered(0), bag(0))
		site.Commit()
		from := must(look(t.Context(), site.stillServer, false)).sourcesFor(bandNumbered(0))
		read := from.read
		from.read = func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
			reads++
			return read(entity, thin)
		}
		if _, _, err := foldChart(from, bandNumbered(0)); err != nil {
			t.Fatal(err)
		}
		return reads
	}
	few, many := reads(5), reads(500)
	knownbug.Expect(t, "N4100", many < 10*few, "it reads %d charts with 5 bags, and %d with 500", few, many)
}
