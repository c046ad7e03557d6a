package sim

import (
	"fmt"

	"lifeboat/internal/model/event"
)

func entity(n int) event.Entity { return event.Entity{Type: "patient", Key: fmt.Sprint("P-", n)} }

// anyEntity favours the first few.
func (w *World) anyEntity() event.Entity { return entity(w.dice.IntN(1 + w.dice.IntN(w.entities))) }

// compose makes a write that differs from every other, padded with about so many bytes that do not compress.
func (w *World) compose(bytes int) event.Write {
	if w.pictureEvery > 0 && w.calm == nil && (w.writes+1)%w.pictureEvery == 0 {
		return w.composePicture(4200 + w.dice.IntN(3000))
	}
	return w.composePadded(w.dice.IntN(bytes + 1))
}

// composePadded is compose with exactly so many.
func (w *World) composePadded(bytes int) event.Write {
	w.writes++
	padding := make([]byte, bytes)
	w.padding += must(w.keys.Read(padding))
	content := event.Write{
		Entities: []event.Entity{w.anyEntity()}, Kind: "note",
		Body: fmt.Appendf(nil, `{"write":%4d,"note":"%x"}`, w.writes, padding), Form: fmt.Sprint(w.writes),
	}
	if also := w.anyEntity(); w.dice.IntN(5) == 0 && also != content.Entities[0] {
		content.Entities = append(content.Entities, also)
	}
	if w.spellings > 1 && w.writes%slipEvery == 0 {
		content.Entities[0] = respelt(content.Entities[0])
	}
	if w.dice.IntN(4) == 0 {
		content.Kind = essentialKind
	}
	return content
}
